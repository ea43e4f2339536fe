"""One open upload ends a node with SIGXFSZ if the process has a file size limit.

The temporary file reserves a region of one chunk for each file, so 300 files of 512 KiB reach an
offset of over 1 GiB with 150 MiB of data. The limit is 1 GiB. With --control, there is none.
"""

import http.client
import os
import resource
import signal
import sys
import time

from _clients_helpers import WideUpload, describe_differences, exit_with_setup_error
from _deployment import Deployment, report_findings

IS_CONTROL = "--control" in sys.argv
FILE_SIZE_LIMIT_BYTES = 1 << 30


def main():
    files = {f"column{index:03}": os.urandom(512 << 10) for index in range(300)}
    with Deployment() as deployment:
        node = deployment.start_node("server", environment={"TMPDIR": deployment.directory.name})
        process = node["process"]
        if not IS_CONTROL:  # Like `ulimit -f` or LimitFSIZE= of systemd.
            resource.prlimit(process.pid, resource.RLIMIT_FSIZE, (FILE_SIZE_LIMIT_BYTES,) * 2)
        upload = WideUpload(node["url"], files)
        try:
            for path, content in files.items():
                upload.append_bytes(path, content)
            time.sleep(2)
            is_committed = upload.commit_part("wide")
        except (OSError, http.client.HTTPException):
            is_committed = False
        time.sleep(1)
        if (code := process.poll()) is not None:
            cause = signal.Signals(-code).name if code < 0 else f"exit code {code}"
            report_findings([f"an open upload of 150 MiB ends the node with {cause}"], "")
        if IS_CONTROL and not is_committed:
            exit_with_setup_error("the upload has failed without a limit")
        findings = describe_differences(node["url"], "wide", files) if is_committed else []
    report_findings(findings, "the node survives the upload")


main()
