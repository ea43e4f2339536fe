"""Writes and compares the parts of a pool."""

from harness import create_files, format_path, run_deed


def publish_parts(nodes, label):
    """Returns the files of parts in segments, packs and blobs, by namespace and name."""
    parts = {}
    for index, file_bytes in enumerate([0, 1000, 300_000, 1 << 20] * 2):
        key = f"table_{index % 3}", f"{label}_{index}"
        parts[key] = create_files(file_bytes=file_bytes)
        nodes[index % len(nodes)].publish(*key, parts[key]).expect(200)
    return parts


def list_parts(node):
    namespaces = node.request("GET", "/v1/namespaces").expect(200).json["namespaces"]
    parts = {}
    for namespace in namespaces:
        page = node.request("GET", format_path(namespace, "parts"), limit=10_000).expect(200).json
        assert not page["truncated"]
        for part in page["parts"]:
            parts[namespace, part["name"]] = part["version"], part["owner"], part["manifest_id"]
    return parts


def assert_pool_has(node, environment, parts):
    run_deed("gc", "run", "--retention", 0, env=environment)
    run_deed("fsck", "--verify-data", env=environment)
    assert {key: node.read_part(*key) for key in list_parts(node)} == parts
