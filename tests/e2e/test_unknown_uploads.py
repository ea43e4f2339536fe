"""A retry with an unknown upload_id is `committed` only if that upload has committed."""

from harness import create_operation_id


def test_an_unknown_upload_is_compared_by_its_id(cluster, namespace):
    node = cluster.nodes[0]
    headers = {"Idempotency-Key": create_operation_id()}

    def commit_uploads(*upload_ids):
        put = {"type": "put", "namespace": namespace}
        puts = [
            put | {"name": str(index), "upload_id": upload_id}
            for index, upload_id in enumerate(upload_ids)
        ]
        return node.commit(put | {"name": "empty", "empty": True}, *puts, headers=headers)

    def stage_content(content, staging_node=node):
        return staging_node.stage(namespace, {"f": content})

    first_id, second_id = stage_content(b"first"), stage_content(b"second")
    outcome = commit_uploads(first_id, second_id).expect(200).json  # This releases both uploads.
    assert commit_uploads(first_id, second_id).json == outcome
    assert commit_uploads(first_id, stage_content(b"second")).json == outcome
    commit_uploads(first_id, stage_content(b"other")).expect(422)
    unknown_id = stage_content(b"other", cluster.nodes[1])
    for upload_ids in ((first_id, unknown_id), (second_id, first_id)):
        assert commit_uploads(*upload_ids).json["outcome"] == "unresolved"


def test_an_unknown_upload_does_not_match_a_publish(cluster, namespace):
    node = cluster.nodes[0]
    headers = {"Idempotency-Key": create_operation_id()}
    node.publish(namespace, "part", {"f": b"first"}, headers).expect(200)
    put = {"type": "put", "namespace": namespace, "name": "part", "upload_id": "unknown"}
    assert node.commit(put, headers=headers).json["outcome"] == "unresolved"
