#!/usr/bin/env python3
"""After forked pyarrow workers got 404 for a copy, later workers get 503 for that copy, also once
its source exists. No fault is injected, and no copy has ever been executed.

With --control, the start method is "spawn" instead of "fork".
"""

import subprocess
from pathlib import Path

from _deployment import GATEWAY_CREDENTIALS, Deployment, report_findings
from _gateway import IS_CONTROL, S3Client, find_engine_program, require_setup

SCHEDULER = """
import multiprocessing, sys, time
from pyarrow import fs

def open_filesystem():
    return fs.S3FileSystem(endpoint_override=sys.argv[1], access_key=sys.argv[2],
                           secret_key=sys.argv[3], region="us-east-1")

def copy_object():
    try:
        open_filesystem().copy_file("events/source", "events/target")
        print("copied", flush=True)
    except OSError as error:
        print("404" if "NO_SUCH_KEY" in str(error) else str(error), flush=True)

def write_source():
    with open_filesystem().open_output_stream("events/source") as stream:
        stream.write(b"rows")

def run_jobs(function, job_count):
    context = multiprocessing.get_context(sys.argv[4])
    jobs = [context.Process(target=function) for _ in range(job_count)]
    for job in jobs:
        job.start()
    for job in jobs:
        job.join(60)

if __name__ == "__main__":
    open_filesystem().get_file_info("events/source")
    time.sleep(1 - time.time() % 1)  # The first two jobs sign within one second.
    run_jobs(copy_object, 2)
    run_jobs(write_source, 1)
    for _ in range(2):
        time.sleep(3)
        run_jobs(copy_object, 1)
"""

with Deployment() as deployment:
    url = deployment.start_node("db-1")["s3_url"]
    script_path = Path(deployment.directory.name, "scheduler.py")
    script_path.write_text(SCHEDULER)
    result = subprocess.run(
        [
            find_engine_program("clients/bin/python"),
            script_path,
            url,
            *GATEWAY_CREDENTIALS,
            "spawn" if IS_CONTROL else "fork",
        ],
        env=deployment.environment,
        capture_output=True,
        text=True,
        timeout=280,
    )
    results = result.stdout.splitlines()
    print(*results, sep="\n")
    require_setup(
        len(results) == 4 and results[:2] == ["404"] * 2, f"unexpected output: {result.stderr}"
    )
    status = S3Client(url).send_request("GET", "/events/target").status
    report_findings(
        [f"copies of an existing source failed, and the GET of the target got {status}"]
        * (results[2:] != ["copied"] * 2),
        "the copies succeeded once the source existed",
    )
