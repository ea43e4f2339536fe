"""Shared code of the scripts in which one namespace loses its share of a transaction."""

import time

from _collector import stage_upload
from _deployment import read_part, report_findings
from _repair import (
    IS_CONTROL,
    OperatorDeployment,
    commit,
    get_log_prefix,
    kill_node,
    list_parts,
    list_segments,
    publish,
    require,
)


def check_repair_of_lost_share(damaged_namespace, replaces_part=False):
    """The transaction removes or replaces a part of "source", and puts one into "target". Exits."""
    with OperatorDeployment() as deployment:
        source, target = (deployment.start_node(name, "--no-gc") for name in ("source", "target"))
        require(publish(source, "source", "old", b"old")[0] == 200, "a publish failed")
        require(publish(target, "target", "other", b"data")[0] == 200, "a publish failed")
        damaged = {"source": source, "target": target}[damaged_namespace]
        log_prefix = get_log_prefix(publish(damaged, damaged_namespace, "earlier", b"data")[1])
        time.sleep(4)  # Both leaders write their last checkpoints.

        def record_segments(send_request):
            earlier_keys = list_segments(deployment, log_prefix)
            require(send_request()[0] == 200, "an operation failed")
            return list_segments(deployment, log_prefix) - earlier_keys

        upload_id = stage_upload(source, "target", {"data": b"new"})
        mutations = [
            {"type": "remove", "namespace": "source", "name": "old"},
            {"type": "put", "namespace": "target", "name": "new", "upload_id": upload_id},
        ]
        if replaces_part:
            upload_id = stage_upload(source, "source", {"data": b"merged"})
            mutations.append(
                {"type": "put", "namespace": "source", "name": "merged", "upload_id": upload_id}
            )
        transaction_keys = record_segments(lambda: commit(source, mutations))
        publish_keys = record_segments(lambda: publish(damaged, damaged_namespace, "lost", b"data"))
        require(publish(damaged, damaged_namespace, "later", b"data")[0] == 200, "a publish failed")
        kill_node(source)
        kill_node(target)
        for key in publish_keys if IS_CONTROL else transaction_keys:
            deployment.send_store_request("DELETE", key)
        exit_code, report = deployment.run_json(
            "repair", "--discard-lost", "--divide-transactions", "--timeout", "3"
        )
        require(exit_code == 0 and report["losses"], f"the repair gave {report}")
        node = deployment.start_node("reader")
        has_old, has_new = "old" in list_parts(node, "source"), "new" in list_parts(node, "target")
        old_content = read_part(node, "source", "old") if has_old else None
        copied_names = list(list_parts(node, ".deed-lost"))

    findings = []
    if has_old == has_new:
        findings.append(f"the old part exists: {has_old}; the new part exists: {has_new}")
    if has_old and old_content != (200, b"old"):
        findings.append(f"the old part reads as {old_content}")
    # An undo moves its copy back, and a completed transaction needs none.
    if copied_names:
        findings.append(f".deed-lost has {copied_names}")
    # Only the share that is lost whole, and has bound a part, cannot be completed.
    if not findings and has_old != (damaged_namespace == "target" and not IS_CONTROL):
        findings.append(f"the transaction has the wrong outcome; the old part exists: {has_old}")
    undo_count = sum("undo a divided" in action["description"] for action in report["actions"])
    copy_count = sum("copy part" in action["description"] for action in report["actions"])
    if not findings and (copy_count, undo_count) != (has_old, has_old):
        findings.append(f"the repair lists {copy_count} copies and {undo_count} undos")
    report_findings(findings, "the transaction is applied in both namespaces or in neither")
