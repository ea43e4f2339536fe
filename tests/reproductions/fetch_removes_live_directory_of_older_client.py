#!/usr/bin/env python3
"""A fetch deletes the files of a running fetch of the Python client 0.3.0, which then succeeds.

That client writes a part's files directly into its hidden directory. A file named "lock" is taken
for the lock of a dead process. The client comes from the Git history. The control names it "lock2".
"""

import hashlib
import os
import subprocess
import sys

from _backup import IS_CONTROL, OperatorDeployment, check_setup, put_part, run_main
from _deployment import report_findings, wait_until

OLDER_COMMIT = "6958471"
FETCH = """
import sys, deedstore
client = deedstore.Client(sys.argv[1], token="")
client.fetch(client.resolve("table", "part"), sys.argv[2])
"""


def main():
    with OperatorDeployment() as deployment:
        archive = subprocess.check_output(["git", "archive", OLDER_COMMIT, "clients/python"])
        subprocess.run(["tar", "-xC", deployment.directory.name], input=archive, check=True)
        node = deployment.start_node("a", "--cache-limit", "0")
        files = {
            "lock2" if IS_CONTROL else "lock": b"1",
            "m": os.urandom(5 << 20),
            "n": os.urandom(2 << 20),
            "o": b"last",
        }
        put_part(node, "table", "part", files)
        put_part(node, "table", "small", {"f": b"1"})
        blob_key = f"pool/blobs/{hashlib.sha256(files['n']).hexdigest()}"
        deployment.set_faults({"read_error": 1, "key_prefix": blob_key})
        parent = deployment.get_path("parent")
        process = subprocess.Popen(
            [sys.executable, "-c", FETCH, node["url"], parent / "first"],
            env=deployment.environment | {"PYTHONPATH": str(deployment.get_path("clients/python"))},
        )
        deployment.processes.append(process)
        wait_until(lambda: list(parent.glob(".deed-incomplete-*/m")), "the second file")
        result = deployment.run_command("fetch", "table", "small", parent / "second")
        check_setup(result.returncode == 0, result.stderr)
        deployment.set_faults({})
        check_setup(process.wait(60) == 0, "the older client failed")
        missing_names = sorted(set(files) - set(os.listdir(parent / "first")))
        report_findings(
            [f"the fetch succeeded without the files {missing_names}"] * bool(missing_names),
            "the output directory is complete",
        )


run_main(main)
