"""A disk fault in TMPDIR changes the bytes of a wide part, which commits without an error.

The node reads the incomplete chunks back from its temporary file without a checksum, and hashes
them only afterwards. The script zeroes one page of that file, as after a failed writeback. With
--control, the file stays intact.
"""

import os
import sys
import time

from _clients_helpers import (
    WideUpload,
    create_wide_files,
    describe_differences,
    exit_with_setup_error,
    find_temporary_file,
)
from _deployment import Deployment, report_findings

IS_CONTROL = "--control" in sys.argv
PAGE_BYTES = 4096


def zero_page(path):
    with open(path, "r+b", buffering=0) as file:
        file.seek(os.lseek(file.fileno(), 16 * PAGE_BYTES, os.SEEK_DATA))
        file.write(bytes(PAGE_BYTES))


def main():
    files = create_wide_files()
    with Deployment() as deployment:
        directory = os.path.realpath(deployment.directory.name)
        node = deployment.start_node("server", environment={"TMPDIR": directory})
        process_id = node["process"].pid
        upload = WideUpload(node["url"], files)
        for path, content in files.items():
            upload.append_bytes(path, content)
        time.sleep(2)
        descriptor = find_temporary_file(process_id, directory)
        if descriptor is None:
            exit_with_setup_error("the node has no temporary file")
        if not IS_CONTROL:
            zero_page(f"/proc/{process_id}/fd/{descriptor}")
        try:
            is_committed = upload.commit_part("wide")
        except ConnectionError:
            is_committed = False
        if not is_committed:
            if IS_CONTROL:
                exit_with_setup_error("the upload has failed without a fault")
            report_findings([], "the upload with the damaged temporary file fails")
        differences = describe_differences(node["url"], "wide", files)
        print(f"fsck exits with {deployment.run_command('fsck', '--verify-data').returncode}")
    findings = [f"the committed part differs from its upload: {text}" for text in differences]
    report_findings(findings, "the committed part has the uploaded bytes")


main()
