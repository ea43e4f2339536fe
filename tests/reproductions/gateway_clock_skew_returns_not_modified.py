#!/usr/bin/env python3
"""After a change of the leader, a replaced object is reported as unmodified if the two leaders'
clocks differ.

The first leader's clock is 60 s ahead, which Signature Version 4 accepts. An LD_PRELOAD library,
built with cc, shifts CLOCK_REALTIME of that process; the machine's clock is not changed. The two
writes are 3 s apart.

With --control, the shift is 0.
"""

import subprocess
import time

from _deployment import Deployment, report_findings
from _gateway import IS_CONTROL, S3Client, require_setup

CLOCK_SHIFT_SOURCE = """
#define _GNU_SOURCE
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock_id, struct timespec* time) {
  const int result = syscall(SYS_clock_gettime, clock_id, time);
  time->tv_sec += clock_id == CLOCK_REALTIME ? SHIFT_S : 0;
  return result;
}
"""


def main():
    findings = []
    with Deployment() as deployment:
        library_path = f"{deployment.directory.name}/clock_shift.so"
        compilation = subprocess.run(
            [
                "cc",
                "-shared",
                "-fPIC",
                f"-DSHIFT_S={0 if IS_CONTROL else 60}",
                "-xc",
                "-",
                "-o",
                library_path,
            ],
            input=CLOCK_SHIFT_SOURCE.encode(),
        )
        require_setup(compilation.returncode == 0, "cc failed")
        first_leader = deployment.start_node("db-1", environment={"LD_PRELOAD": library_path})
        client = S3Client(deployment.start_node("db-2")["s3_url"])
        require_setup(
            S3Client(first_leader["s3_url"]).send_request("PUT", "/events/state", b"older").status
            == 200,
            "the first PUT failed",
        )
        last_modified = client.send_request("GET", "/events/state").headers["last-modified"]
        first_leader["process"].terminate()
        first_leader["process"].wait()
        time.sleep(3)
        require_setup(
            client.send_request("PUT", "/events/state", b"newer").status == 200,
            "the second PUT failed",
        )
        print(
            f"Last-Modified: {last_modified}, then",
            client.send_request("HEAD", "/events/state").headers["last-modified"],
        )
        for header_name, expected_status in (
            ("if-modified-since", 200),
            ("if-unmodified-since", 412),
        ):
            status = client.send_request(
                "GET", "/events/state", headers={header_name: last_modified}
            ).status
            if status != expected_status:
                findings.append(
                    f"after an acknowledged overwrite, {header_name} with the old version's date "
                    "got "
                    f"{status} instead of {expected_status}"
                )
    report_findings(findings, "both date conditions reported the overwrite")


if __name__ == "__main__":
    main()
