#!/usr/bin/env python3
"""A virtual-host request under a domain other than --s3-domain writes to, and deletes from, another
bucket.

The client addresses the key "events/state" of the bucket "logs" as Host logs.s3.example.test. The
gateway reads the request in path style, as the key "state" of the bucket "events". Only the Host
header has that name; all connections go to loopback. An error answer that changes nothing passes.

With --control, the node has --s3-domain s3.example.test.
"""

from _deployment import Deployment, report_findings
from _gateway import IS_CONTROL, S3Client, require_setup

DOMAIN = "s3.example.test"


def main():
    findings = []
    with Deployment() as deployment:
        url = deployment.start_node("db-1", *(["--s3-domain", DOMAIN] if IS_CONTROL else []))[
            "s3_url"
        ]
        path_client = S3Client(url)
        virtual_host_client = S3Client(url)
        virtual_host_client.host = f"logs.{DOMAIN}"
        for method, body in (("GET", b""), ("PUT", b"from logs"), ("DELETE", b"")):
            require_setup(
                path_client.send_request("PUT", "/events/state", b"from events").status == 200,
                "the path-style PUT failed",
            )
            response = virtual_host_client.send_request(method, "/events/state", body)
            stored = path_client.send_request("GET", "/events/state")
            if response.body == b"from events":
                findings.append("a GET in bucket logs returned an object of bucket events")
            if (stored.status, stored.body) != (200, b"from events"):
                findings.append(
                    f"a {method} in bucket logs got {response.status} and changed bucket events"
                )
    report_findings(findings, "no request for bucket logs reached bucket events")


if __name__ == "__main__":
    main()
