"""Shared code of the scripts in which one namespace loses its share of a transaction."""

import time

from _collector import stage_upload
from _deployment import report_findings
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


def check_repair_of_lost_share(damaged_namespace):
    """The transaction removes a part of "source", and puts a new one into "target". Exits."""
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

    report_findings(
        [f"the old part exists: {has_old}; the new part exists: {has_new}"]
        if has_old == has_new
        else [],
        "the transaction is applied in both namespaces or in neither",
    )
