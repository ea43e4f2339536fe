#!/usr/bin/env python3
"""On a case-insensitive file system, an export deletes a finished part to write another, and exits
with 0.

Requires root, /dev/fuse and the package ntfs-3g. It mounts an image in its own mount namespace.
With --control, the same file system is mounted case-sensitively.
"""

import json
import os
import shutil
import subprocess
import sys

from _deployment import report_findings, wait_until
from _reports import (
    IS_CONTROL,
    CommandDeployment,
    check_setup,
    commit_mutations,
    publish_files,
    run_main,
)

NAMES = ["city=Paris/0", "city=paris/0"]


def main():
    os.environ["PATH"] += ":/usr/sbin:/sbin"
    check_setup(
        all(map(shutil.which, ["unshare", "mkntfs", "lowntfs-3g"])),
        "unshare or ntfs-3g is not installed",
    )
    if "--is-unshared" not in sys.argv:
        check_setup(
            subprocess.run(["unshare", "--mount", "true"], check=False).returncode == 0,
            "unshare failed",
        )
        os.execvp("unshare", ["unshare", "--mount", sys.executable, *sys.argv, "--is-unshared"])
    with CommandDeployment() as deployment:
        node = deployment.start_node("server")
        for name in NAMES:
            publish_files(node, "events", name, {"data": name.encode()})
        commit_mutations(
            node,
            *(
                {
                    "type": "clone",
                    "namespace": "events",
                    "name": NAMES[0],
                    "to_name": f"city=Rome/{index}",
                }
                for index in range(1000)
            ),
        )
        image_path, mount_path = deployment.get_path("image"), deployment.get_path("mount")
        mount_path.mkdir()
        image_path.touch()
        os.truncate(image_path, 64 << 20)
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
            output_directory = mount_path / "export"
            export = deployment.run_command("export", "events", output_directory, "--json")
            print(f"export: exit code {export.returncode}, {export.stdout.strip()}")
            findings = []
            if export.returncode == 0:
                index_lines = (
                    (output_directory / ".deed/parts-1-of-1.jsonl").read_text().splitlines()[:-1]
                )
                locations = {
                    entry["name"]: entry["location"] for entry in map(json.loads, index_lines)
                }
                for name in NAMES:
                    content = (output_directory / locations[name] / "data").read_bytes()
                    if content != name.encode():
                        findings.append(
                            f"the export exited with 0, but part {name!r} has the bytes {content!r}"
                        )
                result = deployment.run_command("import", "copy", output_directory, "--json")
                print(
                    f"import: exit code {result.returncode}, {result.stdout.strip()} "
                    f"{result.stderr.strip()}"
                )
            check_setup(export.returncode == 0 or not IS_CONTROL, "the control's export failed")
        finally:
            subprocess.run(["umount", mount_path], check=False)
        report_findings(findings, "the export has both parts, or reported a failure")


run_main(main)
