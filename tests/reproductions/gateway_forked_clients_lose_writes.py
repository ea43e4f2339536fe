#!/usr/bin/env python3
"""The gateway acknowledges the writes of a forked pyarrow process without executing them.

The AWS SDK for C++ draws amz-sdk-invocation-id from a generator that fork() copies, so all children
of one parent send the same ids. The gateway answers the second child from the receipts of the
first.

Each job is a multiprocessing.Process, and the two runs of a job are 2 s apart. With --control, the
start method is "spawn" instead of "fork", which is the default on Linux up to Python 3.13.
"""

import json
import subprocess
import time
from pathlib import Path

from _deployment import GATEWAY_CREDENTIALS, Deployment, report_findings
from _gateway import IS_CONTROL, S3Client, find_engine_program, require_setup

SCHEDULER = """
import json, multiprocessing, sys
from pyarrow import fs

def open_filesystem():
    return fs.S3FileSystem(endpoint_override=sys.argv[1], access_key=sys.argv[2],
                           secret_key=sys.argv[3],
                           region="us-east-1")

def run_job(name, content):
    filesystem = open_filesystem()
    if name == "copy":
        filesystem.copy_file("events/live", "events/backup")
    elif name == "delete":
        filesystem.delete_file("events/export")
    else:
        with filesystem.open_output_stream("events/report") as stream:
            stream.write(content.encode())

if __name__ == "__main__":
    open_filesystem().get_file_info("events/live")
    for line in sys.stdin:
        context = multiprocessing.get_context(sys.argv[4])
        job = context.Process(target=run_job, args=json.loads(line))
        job.start()
        job.join(60)
        print(job.exitcode, flush=True)
"""


def main():
    python = find_engine_program("clients/bin/python")
    findings = []
    with Deployment() as deployment:
        url = deployment.start_node("db-1")["s3_url"]
        client = S3Client(url)
        script_path = Path(deployment.directory.name, "scheduler.py")
        script_path.write_text(SCHEDULER)
        scheduler = subprocess.Popen(
            [python, script_path, url, *GATEWAY_CREDENTIALS, "spawn" if IS_CONTROL else "fork"],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
            env=deployment.environment,
        )
        deployment.processes.append(scheduler)

        def run_job(name, content):
            print(json.dumps([name, content]), file=scheduler.stdin, flush=True)
            return scheduler.stdout.readline().strip() == "0"

        for run_number in (1, 2):
            content = f"rows of day {run_number}"
            for key in ("live", "export"):
                require_setup(
                    client.send_request("PUT", f"/events/{key}", content.encode()).status == 200,
                    f"the PUT of {key} failed",
                )
            errors = []
            for job_name, key, expected in (
                ("copy", "backup", content),
                ("delete", "export", None),
                ("write", "report", content),
            ):
                is_acknowledged = run_job(job_name, content)
                response = client.send_request("GET", f"/events/{key}")
                stored = response.body.decode() if response.status == 200 else None
                if not is_acknowledged:
                    errors.append(f"the {job_name} of run {run_number} failed")
                elif stored != expected:
                    errors.append(
                        f"the {job_name} of run {run_number} succeeded, but {key} holds {stored!r} "
                        f"instead of {expected!r}"
                    )
            require_setup(run_number == 2 or not errors, "; ".join(errors))
            findings += errors
            time.sleep(2)
    report_findings(findings, "each acknowledged copy, delete and write took effect")


if __name__ == "__main__":
    main()
