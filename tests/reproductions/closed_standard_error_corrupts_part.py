"""A node that starts with closed standard descriptors writes its log lines into a part.

`deed node <&- >&- 2>&-` leaves descriptor 2 to the next socket or file that it opens. If that is
the temporary file of an open upload, the next log line overwrites the bytes of a file, and the part
commits with them. With --control, the three descriptors are /dev/null.
"""

import os
import signal
import socket
import subprocess
import sys
import threading
import time

from _clients_helpers import (
    WideUpload,
    create_wide_files,
    describe_differences,
    exit_with_setup_error,
    find_temporary_file,
    list_descriptors,
)
from _deployment import (
    BIN_DIRECTORY,
    Deployment,
    publish_part,
    report_findings,
    send_request,
    wait_until,
)

IS_CONTROL = "--control" in sys.argv
MAX_UPLOAD_COUNT = 6


def start_daemon(deployment):
    with socket.create_server(("127.0.0.1", 0)) as listener:
        address = f"127.0.0.1:{listener.getsockname()[1]}"
    process = subprocess.Popen(
        [
            *("/bin/sh", "-c", 'exec "$@"' + ("" if IS_CONTROL else " <&- >&- 2>&-"), "sh"),
            *(BIN_DIRECTORY / "deed", "node", "--server-id", "daemon", "--pool", "s3://deed/pool"),
            *("--endpoint", deployment.endpoint, "--listen", address),
            *("--peer-listen", "127.0.0.1:0"),
        ],
        env=deployment.environment | {"TMPDIR": deployment.directory.name},
        stdin=subprocess.DEVNULL,
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )
    deployment.processes.append(process)
    node = {"url": f"http://{address}", "process": process}

    def is_ready_or_ended():
        try:
            return process.poll() is not None or send_request(node["url"], "GET", "/healthz")
        except OSError:
            return False

    wait_until(is_ready_or_ended, "the start of the node")
    return node


def cause_slow_request(deployment, node, name):
    """Pauses the store for 1.5 s during a publish, which the node then logs as slow."""
    emulator = deployment.processes[0]
    emulator.send_signal(signal.SIGSTOP)
    threading.Timer(1.5, emulator.send_signal, [signal.SIGCONT]).start()
    if publish_part(node, "events", name, b"small")[0] != 200:
        exit_with_setup_error("the small publish has failed")


def wait_for_free_descriptor(process_id):
    """Returns when an idle store connection with descriptor 2 has expired, or after 12 s."""
    deadline = time.monotonic() + 12
    while time.monotonic() < deadline and "socket:" in list_descriptors(process_id).get(2, ""):
        time.sleep(0.01)


def main():
    files = create_wide_files()
    with Deployment() as deployment:
        node = start_daemon(deployment)
        process_id = node["process"].pid
        if node["process"].poll() is not None:
            report_findings([], "the node refuses to start with closed standard descriptors")
        directory = os.path.realpath(deployment.directory.name)
        for index in range(MAX_UPLOAD_COUNT):
            upload = WideUpload(node["url"], files)
            wait_for_free_descriptor(process_id)
            for path, content in files.items():
                upload.append_bytes(path, content)
            time.sleep(0.5)
            descriptor = find_temporary_file(process_id, directory)
            print(f"upload {index}: the temporary file has descriptor {descriptor}")
            is_reserved = list_descriptors(process_id).get(2) == "/dev/null"
            if descriptor == 2 or is_reserved or index == MAX_UPLOAD_COUNT - 1:
                break
            upload.release_upload()
        cause_slow_request(deployment, node, "small")
        if not upload.commit_part("wide"):
            exit_with_setup_error("the wide part was not committed")
        differences = describe_differences(node["url"], "wide", files)
        print(f"fsck exits with {deployment.run_command('fsck', '--verify-data').returncode}")
    findings = [f"the committed part differs from its upload: {text}" for text in differences]
    report_findings(findings, "the committed part has the uploaded bytes")


main()
