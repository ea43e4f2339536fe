"""Uploads that nobody commits or deletes, and JSON objects with many fields."""

from access_fixtures import run_extra_node
from harness import create_tar, format_path, wait_until


def test_new_upload_displaces_abandoned_ones(cluster, namespace, tmp_path):
    with run_extra_node(cluster, tmp_path, "staging", "--buffer-limit", "16MiB") as node:
        path = format_path(namespace, "uploads")
        archive = create_tar({"data": bytes(100_000)})
        abandoned_ids = []
        while (response := node.request("POST", path, archive)).status == 200:
            abandoned_ids.append(response.json["upload_id"])
        assert "staged uploads reach the limit" in response.expect(503).json["message"]
        wait_until(lambda: node.request("POST", path, archive).status == 200, poll_interval_s=0.5)
        put = {"type": "put", "namespace": namespace, "name": "a"}
        refusal = node.commit(put | {"upload_id": abandoned_ids[0]}).expect(412)
        assert refusal.json["reason"] == "upload_lost"
        node.commit(put | {"upload_id": abandoned_ids[1]}).expect(200)
        assert node.get_status()["counters"]["api.displaced_uploads"] == 1


def test_attributes_are_limited_only_by_their_bytes(cluster, namespace):
    node = cluster.nodes[0]
    properties = {f"{index:04x}": "" for index in range(256 * 1024 // 4)}
    attributes = {f"{index:04x}": "" for index in range(16 * 1024 // 4)}
    set_properties = {"type": "set_properties", "namespace": namespace, "overwrite": True}
    put = {"type": "put", "namespace": namespace, "name": "a", "empty": True}
    node.commit(
        set_properties | {"attributes": properties}, put | {"attributes": attributes}
    ).expect(200)
    stored = node.request("GET", format_path(namespace, "properties")).expect(200).json
    assert stored["attributes"] == properties
    assert node.resolve(namespace, "a").expect(200).json["attributes"] == attributes
    node.commit(set_properties | {"attributes": properties | {"x": ""}}).expect(413)
