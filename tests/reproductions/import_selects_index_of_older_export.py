#!/usr/bin/env python3
"""An import of a prefix to which two exports were copied restores the older one, and exits with 0.

The first export has two shares, and the second has one. Each is copied to the same S3 prefix, with
its `.deed` and without deletions, as `aws s3 sync` does. With --control, both exports have one
share.
"""

import json

from _deployment import report_findings
from _reports import (
    IS_CONTROL,
    CommandDeployment,
    check_setup,
    commit_mutations,
    get_json,
    publish_files,
    put_objects,
    run_main,
)


def list_manifest_ids(node, namespace):
    return {
        part["name"]: part["manifest_id"]
        for part in get_json(node, f"/v1/namespaces/{namespace}/parts")["parts"]
    }


def upload_export(deployment, directory_name, share_count):
    output_directory = deployment.get_path(directory_name)
    view_id = json.loads(
        deployment.run_command("view", "open", "events", "--lease", "600", "--json").stdout
    )["view_id"]
    for number in range(1, share_count + 1):
        result = deployment.run_command(
            "export",
            "events",
            output_directory,
            "--view",
            view_id,
            "--share",
            f"{number}/{share_count}",
        )
        check_setup(result.returncode == 0, f"the export failed: {result.stderr}")
    put_objects(
        deployment.endpoint,
        "archive",
        {
            f"events/{path.relative_to(output_directory)}": path.read_bytes()
            for path in output_directory.rglob("*")
            if path.is_file()
        },
    )


def main():
    with CommandDeployment("--bucket", "archive") as deployment:
        node = deployment.start_node("server")
        for index in range(10):
            publish_files(node, "events", f"all_{index}_{index}_0", {"data": b"%d" % index})
        old_state = list_manifest_ids(node, "events")
        upload_export(deployment, "first", 1 if IS_CONTROL else 2)

        commit_mutations(
            node,
            {
                "type": "concatenate",
                "namespace": "events",
                "to_name": "all_0_9_1",
                "sources": [{"name": name} for name in old_state],
            },
        )
        for index in range(10, 15):
            publish_files(node, "events", f"all_{index}_{index}_0", {"data": b"%d" % index})
        new_state = list_manifest_ids(node, "events")
        upload_export(deployment, "second", 1)

        result = deployment.run_command(
            "import", "copy", "s3://archive/events", "--verify", "--json"
        )
        imported_names = sorted(list_manifest_ids(node, "copy"))
        print(
            f"import: exit code {result.returncode}, {result.stdout.strip()}\nimported: "
            f"{imported_names}"
        )
        check_setup(result.returncode == 0 or not IS_CONTROL, "the control's import failed")
        findings = []
        if result.returncode == 0 and imported_names != sorted(new_state):
            findings.append(
                f"the import exited with 0, and gave {len(set(new_state) & set(imported_names))} "
                "of the "
                f"{len(new_state)} parts of the export that .deed/export.json describes, and "
                f"{len(set(old_state) & set(imported_names))} parts of the older export"
            )
        report_findings(findings, "the import gave the newer export, or reported a failure")


run_main(main)
