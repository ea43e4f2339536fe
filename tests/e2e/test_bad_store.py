"""A store that is unreachable, refuses the credentials, or holds damaged or newer objects."""

import json
import os
import socket

import pytest
from harness import format_path, run_deed, write_directory
from signed_request import request_object

NAMESPACE = "db.events"
NODE_ARGUMENTS = ["node", "--server-id", "new", "--listen", "127.0.0.1:0"]


def compute_crc32c(data):
    crc = 0xFFFFFFFF
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = (crc >> 1) ^ (0x82F63B78 * (crc & 1))
    return crc ^ 0xFFFFFFFF


def raise_format_version(stored):
    """Rewrites the trailer that src/format/envelope.h describes."""
    fields = stored[-36:-10] + (999).to_bytes(2, "big")
    return stored[:-36] + fields + compute_crc32c(fields).to_bytes(4, "big") + stored[-4:]


@pytest.fixture
def commands(tmp_path):
    """A mutation, a read and a node start."""
    directory = write_directory(tmp_path / "part", {"f": b"1"})
    return [["publish", NAMESPACE, "part", directory], ["ls", NAMESPACE], NODE_ARGUMENTS]


def get_error(arguments, env):
    return json.loads(run_deed(*arguments, "--json", env=env, exit_code=1).stdout)


@pytest.mark.parametrize("variable", ["AWS_SECRET_ACCESS_KEY", "AWS_ACCESS_KEY_ID"])
def test_wrong_credentials(cluster, commands, variable):
    for arguments in commands:
        error = get_error(arguments, cluster.env | {variable: "wrong"})
        assert error["error"] == "permission_denied", error
    assert cluster.nodes[0].list_names(NAMESPACE) == []


def test_missing_bucket(cluster, commands):
    for arguments in commands:
        error = get_error(arguments, cluster.env | {"DEED_POOL": "s3://absent/pool"})
        assert error["error"] == "misconfigured", error
        assert "bucket" in error["message"].lower()


def test_unreachable_store(cluster, commands):
    with socket.socket() as closed_port:
        closed_port.bind(("127.0.0.1", 0))
        address = f"127.0.0.1:{closed_port.getsockname()[1]}"
        for arguments in commands:
            env = cluster.env | {"AWS_ENDPOINT_URL": f"http://{address}"}
            error = get_error([*arguments, "--timeout", "1"], env)
            assert error["error"] == "unavailable"
            assert address in error["message"]


@pytest.mark.parametrize(
    ("damage", "expected_error"),
    [(raise_format_version, "unsupported_format"), (lambda stored: stored[:-1], "corrupt")],
)
def test_unreadable_pool_object(start_cluster, commands, damage, expected_error):
    cluster = start_cluster(1)
    original = request_object(cluster.env, "GET", "pool")
    request_object(cluster.env, "PUT", "pool", damage(original))
    for arguments in commands:
        assert get_error(arguments, cluster.env)["error"] == expected_error
    assert request_object(cluster.env, "GET", "pool") == damage(original)
    assert cluster.nodes[0].list_names(NAMESPACE) == []


def test_corrupt_file_is_never_returned(start_cluster, tmp_path):
    cluster = start_cluster(2)
    writer, reader = cluster.nodes
    content = os.urandom(5000)
    key = writer.publish(NAMESPACE, "part", {"f": content}).json["evidence"]["segment_key"]
    stored = bytearray(request_object(cluster.env, "GET", key))
    stored[stored.index(content) + 100] ^= 1
    request_object(cluster.env, "PUT", key, bytes(stored))

    for segments in (["files", "f"], ["archive"]):
        response = reader.request("GET", format_path(NAMESPACE, "parts", "part", *segments))
        assert response.expect(503).json["error"] == "corrupt"
    output_parent = tmp_path / "output"
    for route in ([], ["--node", reader.url]):
        error = get_error(["fetch", NAMESPACE, "part", output_parent / "part", *route], cluster.env)
        assert error["error"] == "corrupt"
        assert key in error["message"]
        assert not list(output_parent.iterdir())


def test_failure_in_the_middle_of_a_download_leaves_no_output(start_cluster, tmp_path):
    cluster = start_cluster(2)
    files = {"a_large": os.urandom(9 * 2**20), "b_small": os.urandom(100)}
    cluster.nodes[0].publish(NAMESPACE, "base", {"b_small": files["b_small"]}).expect(200)
    upload_id = cluster.nodes[0].stage(NAMESPACE, {"a_large": files["a_large"]})
    clone = {"type": "clone", "namespace": NAMESPACE, "name": "base", "to_name": "part"}
    cluster.nodes[0].commit(clone | {"upload_id": upload_id}).expect(200)
    operation_id = cluster.nodes[0].resolve(NAMESPACE, "base").json["operation_id"]
    outcome = cluster.nodes[0].request("GET", format_path(NAMESPACE, "operations", operation_id))
    key = outcome.json["evidence"]["segment_key"]
    stored = request_object(cluster.env, "GET", key)
    request_object(cluster.env, "PUT", key, stored.replace(files["b_small"], bytes(100)))

    arguments = ["fetch", NAMESPACE, "part", tmp_path / "output/part"]
    error = get_error([*arguments, "--node", cluster.nodes[1].url], {})
    assert error["error"] == "corrupt" and key in error["message"]
    assert key in cluster.read_log(cluster.nodes[1])
    assert not list((tmp_path / "output").iterdir())
