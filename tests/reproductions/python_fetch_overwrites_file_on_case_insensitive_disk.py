#!/usr/bin/env python3
"""On a case-insensitive file system, Client.fetch succeeds although one file has replaced another.

Requires root, /dev/fuse and the package ntfs-3g. It mounts an image in its own mount namespace.
With --control, the same file system is mounted case-sensitively.
"""

import os
import shutil
import subprocess
import sys
from pathlib import Path

from _clients import IS_CONTROL, deedstore, fail_setup, require_committed
from _deployment import Deployment, report_findings, wait_until

FILES = {"UserID.bin": b"bytes of column UserID", "userid.bin": b"bytes of column userid"}


def fetch_and_compare(client, output_directory):
    try:
        client.fetch(client.resolve("events", "all_1_1_0"), output_directory)
    except (OSError, deedstore.DeedError) as error:
        if IS_CONTROL:
            fail_setup(f"the control's fetch failed: {error}")
        return (
            [f"fetch raised {error!r}, but created its directory"]
            if output_directory.exists()
            else []
        )
    contents = {path: (output_directory / path).read_bytes() for path in FILES}
    return [
        f"fetch succeeded, but {path!r} has the bytes {content!r}"
        for path, content in contents.items()
        if content != FILES[path]
    ]


def main():
    os.environ["PATH"] += ":/usr/sbin:/sbin"
    if not all(map(shutil.which, ["unshare", "mkntfs", "lowntfs-3g"])):
        fail_setup("unshare or ntfs-3g is not installed")
    if "--is-unshared" not in sys.argv:
        if subprocess.run(["unshare", "--mount", "true"], check=False).returncode != 0:
            fail_setup("unshare failed")
        os.execvp("unshare", ["unshare", "--mount", sys.executable, *sys.argv, "--is-unshared"])
    with Deployment() as deployment:
        client = deedstore.Client(deployment.start_node("server")["url"])
        require_committed(client.publish("events", "all_1_1_0", FILES))
        image_path, mount_path = (
            Path(deployment.directory.name, name) for name in ("image", "mount")
        )
        mount_path.mkdir()
        image_path.touch()
        os.truncate(image_path, 16 << 20)
        subprocess.run(["mkntfs", "-F", "-Q", "-q", image_path], capture_output=True, check=True)
        options = "no_detach" if IS_CONTROL else "no_detach,ignore_case"
        deployment.processes.append(
            subprocess.Popen(
                ["lowntfs-3g", "-o", options, image_path, mount_path],
                stdout=subprocess.DEVNULL,
                stderr=subprocess.DEVNULL,
            )
        )
        wait_until(mount_path.is_mount, "the mount", 10)
        try:
            findings = fetch_and_compare(client, mount_path / "python")
            result = deployment.run_command("fetch", "events", "all_1_1_0", mount_path / "command")
            print(
                f"for comparison, deed fetch: exit code {result.returncode} {result.stderr.strip()}"
            )
        finally:
            subprocess.run(["umount", mount_path], check=False)
    report_findings(findings, "fetch wrote both files, or raised and left no directory")


if __name__ == "__main__":
    main()
