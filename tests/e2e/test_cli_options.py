"""An option that is empty, malformed or mistyped fails its command."""

import json

import pytest
from harness import create_operation_id, run_deed, write_directory

NUMERIC_OPTIONS = {
    "ls": "--timeout --page-size",
    "cat t p f": "--offset --length",
    "publish t p d": "--ttl-ms",
    "set-properties t": "--max-shards --undo-period",
    "settings set": "--gc-retention --gc-undo-period",
    "gc run": "--retention --rounds --max-duration",
    "gc erase": "--retention --max-duration",
    "fsck": "--max-objects-per-pass",
    "cluster up": "--nodes --emulator-threads",
    "node": "--gc-interval --gc-retention --pack-threshold --chunk-size --receipt-retention "
    "--gc-erasure-period --gc-undo-period --cache-limit --catalog-limit "
    "--cache-directory-limit --memory-limit --slow-request-threshold "
    "--member-shards --buffer-limit --shutdown-delay --http-threads --s3-upload-expiry",
}


@pytest.mark.parametrize("command", NUMERIC_OPTIONS)
def test_malformed_numbers_are_rejected(command):
    for option in NUMERIC_OPTIONS[command].split():
        for value in ("", "0x10", "-1", "9" * 20):
            result = run_deed(*command.split(), option, value, exit_code=2)
            assert f"{option}: must be ".encode() in result.stderr, result


@pytest.mark.parametrize("line", ['gc-retention = ""', "gc-retention = nan", "http-threads = 1.5"])
def test_configuration_file_has_the_same_parser(tmp_path, line):
    (tmp_path / "deed.toml").write_text(line)
    result = run_deed("node", "--config", tmp_path / "deed.toml", exit_code=2)
    assert f"--{line.split()[0]}: must be ".encode() in result.stderr


def test_leading_zeros_are_decimal(cluster, namespace):
    cluster.nodes[0].publish(namespace, "p", {"f": bytes(range(30))}).expect(200)
    result = cluster.run_deed("cat", namespace, "p", "f", "--offset", "010", "--length", "09")
    assert result.stdout == bytes(range(10, 19))


@pytest.mark.parametrize("option", ["--pool", "--endpoint", "--node", "--dir", "--config"])
def test_empty_option_does_not_select_the_default_pool(cluster, namespace, option):
    result = run_deed("drop", namespace, option, "", env=cluster.env, exit_code=2)
    assert f"{option}: must not be empty".encode() in result.stderr


def test_only_publish_creates_a_missing_pool(cluster, namespace, tmp_path):
    pool = ["--pool", f"s3://deed/mistyped-{namespace}"]
    directory = write_directory(tmp_path / "part", {"f": b"1"})
    put = {"type": "put", "namespace": "t", "name": "p", "directory": str(directory)}
    transaction = json.dumps({"mutations": [put]}).encode()
    commands = ["drop t", "snapshot t u", "rm t p", "rename t p q", "clone t p q", "transaction -"]
    commands += [f"operation t {create_operation_id()} {flag}" for flag in ("", "--abort")]
    commands += ["gc run", "gc pause", "gc resume", "gc status", "fsck --rebuild-index"]
    commands += [f"publish t p {directory} --if-version 1-0", "inspect pool", "status", "ls"]
    for command in commands:
        result = cluster.run_deed(*command.split(), *pool, stdin=transaction, exit_code=1)
        assert b"the pool does not exist" in result.stderr, result
    cluster.run_deed("publish", "t", "p", directory, *pool)
    cluster.run_deed("drop", "t", *pool)


def test_brackets_are_part_of_a_name(cluster, namespace):
    for name in ("a", "[a,b]"):
        cluster.nodes[0].publish(namespace, name, {"id": b"plain", "[id]": b"own"}).expect(200)
    result = cluster.run_deed("resolve", namespace, "a", "[a,b]", "--json")
    assert [part["name"] for part in json.loads(result.stdout)["parts"]] == ["a", "[a,b]"]
    assert cluster.run_deed("scan", namespace, "[id]", "id").stdout.count(b"own") == 2


def test_double_plus_is_a_name(cluster, namespace):
    for name in ("a", "++"):
        cluster.nodes[0].publish(namespace, name, {"id": b"plain", "++": b"own"}).expect(200)
    result = cluster.run_deed("resolve", namespace, "a", "++", "--json")
    assert [part["name"] for part in json.loads(result.stdout)["parts"]] == ["a", "++"]
    assert cluster.run_deed("scan", namespace, "id", "++").stdout.count(b"own") == 2
    result = cluster.run_deed("ls", namespace, "--prefix", "++", "--json")
    assert [part["name"] for part in json.loads(result.stdout)["parts"]] == ["++"]


def test_min_revision_is_checked_beside_a_version(cluster, namespace):
    node = cluster.nodes[0]
    version = node.publish(namespace, "p", {}).get_version()
    arguments = ("resolve", namespace, "p", "--version", version, "--min-revision", "invalid")
    run_deed(*arguments, "--node", node.url, exit_code=2)


@pytest.mark.parametrize("character", ["\x1b", "\x7f", "\x9b", "\u2028", "\u2029"])
def test_control_characters_of_a_name_are_escaped(cluster, namespace, character):
    name = f"a{character}"
    cluster.nodes[0].publish(namespace, name, {}).expect(200)
    listing = cluster.run_deed("ls", namespace).stdout.decode()
    assert json.dumps(name) in listing and character not in listing
    error = cluster.run_deed("resolve", namespace, name + "b", exit_code=None).stderr.decode()
    assert "b" in error and character not in error
