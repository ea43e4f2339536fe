"""All pages of a listing show one instant, through each interface."""

import json

from gateway_client import BucketClient, find_texts
from harness import format_path, wait_until

NAMES = ["a", "b", "c", "d"]


def publish_parts(node, namespace):
    for name in NAMES:
        node.publish(namespace, name, {"f": b""}).expect(200)


def replace_later_parts(node, namespace):
    node.request("DELETE", format_path(namespace, "parts", "c")).expect(200)
    node.publish(namespace, "e", {"f": b""}).expect(200)


def get_names(page):
    return [part["name"] for part in page["parts"]]


def test_page_token_and_revision_continue_on_any_node(cluster, namespace):
    node, other_node = cluster.nodes[:2]
    publish_parts(node, namespace)
    path = format_path(namespace, "parts")
    first = node.request("GET", path, limit=2).expect(200).json
    replace_later_parts(node, namespace)
    last = other_node.request("GET", path, page_token=first["next_page_token"]).expect(200).json
    assert get_names(first) + get_names(last) == NAMES
    assert last["revision"] == first["revision"] and "next_page_token" not in last
    assert get_names(other_node.request("GET", path, revision=first["revision"]).json) == NAMES
    assert get_names(other_node.request("GET", path).json) == ["a", "b", "d", "e"]
    node.request("GET", path, page_token="damaged").expect(400)
    other_path = format_path(namespace + ".other", "parts")
    node.request("GET", other_path, revision=first["revision"]).expect(400)


def test_cli_lists_a_revision(cluster, namespace):
    node = cluster.nodes[0]

    def list_parts(*arguments):
        result = cluster.run_deed("ls", namespace, "--json", "--page-size", "1", *arguments)
        return json.loads(result.stdout)

    publish_parts(node, namespace)
    first = list_parts()
    replace_later_parts(node, namespace)
    assert get_names(first) == NAMES
    assert list_parts("--revision", first["revision"]) == first
    assert list_parts("--revision", first["revision"], "--node", node.url) == first


def test_continuation_token_outlives_its_revision(start_cluster, namespace):
    cluster = start_cluster(1, "--gc-retention", "0", "--gc-interval", "0.2")
    client = BucketClient(cluster, cluster.nodes[0], namespace)
    for name in NAMES:
        client.put(name)
    path = format_path(namespace, "parts")
    page_token = cluster.nodes[0].request("GET", path, limit=2).json["next_page_token"]
    first = client.request("GET", list_type=2, max_keys=2).expect(200)
    (token,) = find_texts(first, "NextContinuationToken")
    client.request("DELETE", "c").expect(204)
    client.put("e")

    def list_remaining_keys():
        page = client.request("GET", list_type=2, continuation_token=token).expect(200)
        return find_texts(page, "Contents/Key")

    assert list_remaining_keys() == ["c", "d"]
    wait_until(lambda: list_remaining_keys() == ["d", "e"], timeout_s=60)
    response = cluster.nodes[0].request("GET", path, page_token=page_token)
    assert response.expect(410).json["error"] == "expired"
    client.request("GET", list_type=2, continuation_token=token + "A").expect(400)
    # The same revision, as if it had expired within the retention period.
    position, time_ms, revision = token.split(".")
    recent_token = f"{position}.{int(time_ms) + 3_600_000}.{revision}"
    response = client.request("GET", list_type=2, continuation_token=recent_token)
    assert b"has expired" in response.expect(400).body


def test_expired_continuation_token_fails_after_a_merge(start_cluster, namespace):
    cluster = start_cluster(1, "--gc-retention", "0", "--gc-interval", "0.2")
    node = cluster.nodes[0]
    client = BucketClient(cluster, node, namespace)
    for name in NAMES:
        client.put(name)
    first = client.request("GET", list_type=2, max_keys=2).expect(200)
    (token,) = find_texts(first, "NextContinuationToken")
    rename = {"type": "rename", "namespace": namespace, "name": "d", "to_name": "0"}
    node.commit(rename).expect(200)

    def has_expired():
        page = client.request("GET", list_type=2, continuation_token=token)
        if page.status == 400:
            return b"has expired" in page.body
        assert find_texts(page.expect(200), "Contents/Key") == ["c", "d"]
        return False

    wait_until(has_expired, timeout_s=60)


def test_expired_continuation_token_continues_after_an_earlier_merge(start_cluster, namespace):
    cluster = start_cluster(1, "--gc-retention", "0", "--gc-interval", "0.2")
    node = cluster.nodes[0]
    client = BucketClient(cluster, node, namespace)
    for name in NAMES:
        client.put(name)
    rename = {"type": "rename", "namespace": namespace, "name": "a", "to_name": "0"}
    node.commit(rename).expect(200)
    first = client.request("GET", list_type=2, max_keys=2).expect(200)
    (token,) = find_texts(first, "NextContinuationToken")
    client.request("DELETE", "c").expect(204)

    def has_continued():
        page = client.request("GET", list_type=2, continuation_token=token).expect(200)
        return "c" not in find_texts(page, "Contents/Key")

    wait_until(has_continued, timeout_s=60)


def test_next_marker_continues_at_the_instant_of_the_first_page(cluster, namespace):
    client = BucketClient(cluster, cluster.nodes[0], namespace)
    other_client = BucketClient(cluster, cluster.nodes[1], namespace)
    keys = ["a", "b[deed:1.x:00000000]", "c", "d"]
    for key in keys:
        client.put(key)
    (marker,) = find_texts(client.request("GET", max_keys=2).expect(200), "NextMarker")
    rename = {"type": "rename", "namespace": namespace, "name": "d", "to_name": "0"}
    cluster.nodes[0].commit(rename).expect(200)

    def list_keys(marker):
        return find_texts(other_client.request("GET", marker=marker).expect(200), "Contents/Key")

    assert list_keys(marker) == ["c", "d"]
    assert list_keys(keys[1]) == ["c"]
