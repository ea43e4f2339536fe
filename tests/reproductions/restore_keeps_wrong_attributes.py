#!/usr/bin/env python3
"""VIEW4, VIEW5: a restore without --keep-existing must give the earlier state, or fail.

A gateway client replaces an object with the same bytes and other metadata.
With --control, the bytes differ too.
"""

from _backup import IS_CONTROL, OperatorDeployment, check_setup, run_main
from _deployment import GATEWAY_CREDENTIALS, report_findings, send_s3_request


def main():
    with OperatorDeployment() as deployment:
        node = deployment.start_node("a")

        def put_object(body, content_type):
            status, _ = send_s3_request(
                node["s3_url"],
                GATEWAY_CREDENTIALS,
                "PUT",
                "/site/index",
                body,
                headers={"content-type": content_type},
            )
            check_setup(status == 200, f"PUT got {status}")

        put_object(b"<html>", "text/html")
        expected = deployment.run_json("resolve", "site", "index")["attributes"]
        revision = deployment.run_json("view", "open", "site")["revision"]
        put_object(b"<body>" if IS_CONTROL else b"<html>", "application/octet-stream")
        result = deployment.run_command(
            "restore", "site", "--revision", revision, "--to", "site", "--json"
        )
        attributes = deployment.run_json("resolve", "site", "index")["attributes"]
        print(f"restore: exit code {result.returncode}, {result.stdout.strip()}")
        check_setup(
            result.returncode == 0 or "precondition_failed" in result.stdout,
            "the restore failed otherwise",
        )
        is_wrong = result.returncode == 0 and attributes != expected
        report_findings(
            [
                f"the restore exited with 0, but the attributes are {attributes} instead of "
                f"{expected}"
            ]
            * is_wrong,
            "the restore gave the earlier attributes, or failed with precondition_failed",
        )


run_main(main)
