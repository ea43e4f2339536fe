"""A restore skips only the parts of its target that equal those of the state."""

from harness import format_path


def test_part_with_another_ttl_is_not_taken_for_the_restored_one(cluster, namespace):
    node = cluster.nodes[0]
    put = {"type": "put", "namespace": namespace, "name": "p", "empty": True, "overwrite": True}
    node.commit(put).expect(200)
    operation_id = node.commit(put | {"ttl_ms": 3_600_000}).expect(200).json["operation_id"]
    restore = {"to_namespace": namespace, "before": operation_id}
    node.request("POST", format_path(namespace, "restores"), restore).expect(412)


def test_restart_needs_a_key(cluster, namespace):
    node = cluster.nodes[0]
    node.commit({"type": "put", "namespace": namespace, "name": "p", "empty": True}).expect(200)
    drop_id = node.commit({"type": "drop", "namespace": namespace}).expect(200).json["operation_id"]
    restore = {"to_namespace": namespace, "before": drop_id, "restart": True}
    node.request("POST", format_path(namespace, "restores"), restore).expect(400)
    assert node.list_names(namespace) == []
