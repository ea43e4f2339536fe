#!/usr/bin/env python3
"""VIEW3: the command that `deed drop` prints must undo the drop. Needs the program `openssl`.

The store has a private certificate authority, given by --ca-file. With --control, AWS_CA_BUNDLE
gives it.
"""

import subprocess
import tempfile

from _backup import IS_CONTROL, OperatorDeployment, list_parts, put_part, run_main
from _deployment import BIN_DIRECTORY, report_findings


def main():
    with tempfile.TemporaryDirectory() as directory:
        certificate, key = f"{directory}/certificate.pem", f"{directory}/key.pem"
        subprocess.run(
            [
                "openssl",
                "req",
                "-x509",
                "-newkey",
                "rsa:2048",
                "-nodes",
                "-keyout",
                key,
                "-out",
                certificate,
                "-subj",
                "/CN=127.0.0.1",
                "-addext",
                "subjectAltName=IP:127.0.0.1",
                "-days",
                "1",
            ],
            check=True,
            capture_output=True,
        )
        with OperatorDeployment(
            "none", "--tls-certificate-file", certificate, "--tls-key-file", key
        ) as deployment:
            node = deployment.start_node("a", "--ca-file", certificate)
            put_part(node, "t", "x", {"data": b"1"})
            if IS_CONTROL:
                deployment.environment["AWS_CA_BUNDLE"] = certificate
            command = deployment.run_json(
                "drop", "t", *(() if IS_CONTROL else ("--ca-file", certificate))
            )["undo"]
            print(command)
            result = subprocess.run(
                command,
                shell=True,
                env=deployment.environment | {"PATH": str(BIN_DIRECTORY)},
                capture_output=True,
                text=True,
                timeout=60,
                check=False,
            )
            report_findings(
                [f"the printed command exited with {result.returncode}: {result.stderr.strip()}"]
                * (not list_parts(node, "t")),
                "the printed command has restored the part",
            )


run_main(main)
