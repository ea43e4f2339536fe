#!/usr/bin/env python3
"""BAK1, BAK3, DMG2: a backup must have every namespace, or fail, after the loss of one binding.

With --control, no object is deleted.
"""

from _backup import IS_CONTROL, OperatorDeployment, check_setup, put_part, run_main
from _deployment import report_findings, wait_until

BINDING_KEY = f"namespaces/{b'orders'.hex()}.ns"


def main():
    with OperatorDeployment() as deployment:
        node = deployment.start_node("a")
        findings = []

        def delete_binding(prefix):
            wait_until(
                lambda: deployment.list_keys(f"{prefix}/created/{BINDING_KEY}"),
                "the marker of the binding",
            )
            check_setup(
                deployment.list_keys(f"{prefix}/{BINDING_KEY}"), f"{prefix} has no {BINDING_KEY}"
            )
            if not IS_CONTROL:
                deployment.send_store_request("DELETE", f"{prefix}/{BINDING_KEY}")

        def check_backup(label, source_prefix, destination_prefix, expected_names):
            result = deployment.run_command(
                "backup", "--to", f"s3://deed/{destination_prefix}", prefix=source_prefix
            )
            print(f"{label}: exit code {result.returncode} {result.stderr.strip()}")
            if result.returncode != 0:
                check_setup(not IS_CONTROL, f"{label} failed without damage")
                return
            names = sorted(deployment.list_manifest_ids("orders", prefix=destination_prefix))
            fsck = deployment.run_command("fsck", "--verify-data", prefix=destination_prefix)
            print(
                f"{label}: orders has {names}; fsck --verify-data of the destination exits with "
                f"{fsck.returncode}"
            )
            if names != expected_names:
                findings.append(
                    f"{label} exited with 0, but orders has {names} instead of {expected_names}"
                )

        for namespace in ("orders", "users"):
            put_part(node, namespace, "p1", {"data": b"1"})
        deployment.run_json("backup", "--to", "s3://deed/updated")
        deployment.run_json("backup", "--to", "s3://deed/damaged")
        put_part(node, "orders", "p2", {"data": b"2"})

        delete_binding("pool")
        check_backup("the update of a backup", "pool", "updated", ["p1", "p2"])
        check_backup("a first backup", "pool", "first", ["p1", "p2"])
        delete_binding("damaged")
        check_backup("the recovery into another bucket", "damaged", "recovered", ["p1"])
        print("deed ls orders:", deployment.run_command("ls", "orders").stderr.strip() or "OK")
        print("deed du:", deployment.run_command("du", "--json").stdout.strip())
        report_findings(findings, "each backup had all parts, or failed")


run_main(main)
