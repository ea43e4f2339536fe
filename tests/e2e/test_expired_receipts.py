"""What a caller sees after the receipt of its operation has expired."""

from harness import create_operation_id, format_path, wait_until


def test_remaining_parts_prove_only_their_own_operation(start_cluster):
    (node,) = start_cluster(1, "--in-memory", "--receipt-retention", 2).nodes
    files = {"f": b"1"}
    uploads = {name: node.stage("table", files) for name in "cba"}

    def commit_parts():
        key = {"Idempotency-Key": create_operation_id()}
        put = {"type": "put", "namespace": "table"}
        mutations = [put | {"name": name, "upload_id": uploads[name]} for name in uploads]
        return node.commit(*mutations, headers=key).status == 200 and key

    def get_outcome_without_receipt():
        node.publish("table", "other", files, overwrite="true")  # Writes advance the horizon.
        outcome = node.request("GET", operation_path).expect(200).json
        return "evidence" not in outcome and outcome

    key = wait_until(commit_parts)
    operation_path = format_path("table", "operations", key["Idempotency-Key"])
    node.request("DELETE", format_path("table", "parts", "b")).expect(200)
    outcome = wait_until(get_outcome_without_receipt)
    assert [part["name"] for part in outcome["parts"]] == ["a", "c"]

    assert node.publish("table", "a", files, key).json["outcome"] == "committed"
    for name, other_files in (("a", {"f": b"2"}), ("new", files)):
        assert node.publish("table", name, other_files, key).json["reason"] == "below_horizon"

    node.request("DELETE", format_path("table")).expect(200)
    assert node.request("DELETE", operation_path).json["reason"] == "below_horizon"
