"""A stalled TMPDIR blocks the publishes that do not use it, and the node still reports ready.

A preloaded library makes writes to the files in TMPDIR wait, like a stalled disk. Ten open uploads
then occupy all compute threads. With --control, the disk does not stall.
"""

import os
import subprocess
import sys
import time
from pathlib import Path

from _clients_helpers import WideUpload, exit_with_setup_error, find_temporary_file
from _deployment import (
    Deployment,
    build_tar,
    generate_operation_id,
    report_findings,
    send_request,
)

IS_CONTROL = "--control" in sys.argv
STALL_LIBRARY_SOURCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

ssize_t pwrite(int descriptor, const void* bytes, size_t size, off_t offset) {
  char link[64], target[4096] = "";
  snprintf(link, sizeof(link), "/proc/self/fd/%d", descriptor);
  if (readlink(link, target, sizeof(target) - 1) > 0 && strstr(target, getenv("TMPDIR"))) {
    while (access(getenv("STALL_FLAG_PATH"), F_OK) == 0) usleep(50000);
  }
  ssize_t (*next)(int, const void*, size_t, off_t) = dlsym(RTLD_NEXT, "pwrite");
  return next(descriptor, bytes, size, offset);
}
"""


def publish_file(node, name, size_bytes):
    """Returns the status and the duration, for a timeout of 5 s."""
    start_time = time.monotonic()
    try:
        status, _ = send_request(
            node["url"],
            "PUT",
            f"/v1/namespaces/other/parts/{name}?timeout_ms=5000",
            build_tar({"data": os.urandom(size_bytes)}),
            {"Idempotency-Key": generate_operation_id()},
        )
    except TimeoutError:
        status = "no response"
    return status, time.monotonic() - start_time


def main():
    with Deployment() as deployment:
        directory = Path(deployment.directory.name).resolve()
        library_path, flag_path = directory / "stall.so", directory / "is_stalled"
        subprocess.run(
            [os.environ.get("CC", "cc"), "-shared", "-fPIC", "-xc", "-", "-o", library_path],
            input=STALL_LIBRARY_SOURCE.encode(),
            check=True,
        )
        environment = {"LD_PRELOAD": library_path, "STALL_FLAG_PATH": flag_path}
        node = deployment.start_node("server", environment=environment | {"TMPDIR": directory})
        paths = [f"column{index}" for index in range(10)]
        uploads = [WideUpload(node["url"], paths) for _ in range(10)]

        def append_blocks(size_bytes):
            for upload in uploads:
                for path in paths:
                    upload.append_bytes(path, bytes(size_bytes))

        append_blocks(2 << 20)
        time.sleep(2)
        if find_temporary_file(node["process"].pid, directory) is None:
            exit_with_setup_error("the node has no temporary file")
        if not IS_CONTROL:
            flag_path.touch()
        for upload in uploads:
            for connection in upload.connections.values():
                connection.sock.settimeout(0.1)
        for _ in range(8):
            try:
                append_blocks(256 << 10)
            except TimeoutError:
                break
        time.sleep(2)
        status, duration_s = publish_file(node, "medium", 500_000)
        health_status = send_request(node["url"], "GET", "/healthz")[0]
    findings = []
    if status != 200:
        findings.append(
            f"a publish of 500 KB with timeout_ms=5000 gets {status} in {duration_s:.0f} s, and "
            f"/healthz gets {health_status}"
        )
    report_findings(findings, "the publish succeeds")


main()
