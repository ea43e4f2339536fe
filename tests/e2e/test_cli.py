"""The commands on parts, with an embedded node and through a running one."""

import json
import os
import signal
import subprocess

import pytest
from harness import (
    DEED,
    create_environment,
    create_files,
    create_operation_id,
    read_directory,
    run_deed,
    send_request,
    wait_until,
    write_directory,
)
from pool_objects import PoolObjects
from signed_request import request_object


class CommandLine:
    def __init__(self, route):
        self.route = route

    def run(self, *arguments, **options):
        return run_deed(*arguments, *self.route, **options)

    def run_json(self, *arguments, **options):
        return json.loads(self.run(*arguments, "--json", **options).stdout)

    def list_names(self, *arguments):
        return [part["name"] for part in self.run_json("ls", *arguments)["parts"]]


@pytest.fixture(params=["embedded", "remote"])
def deed(request, cluster):
    is_remote = request.param == "remote"
    return CommandLine(
        ["--node", cluster.nodes[1].url] if is_remote else ["--dir", cluster.directory]
    )


@pytest.fixture
def node(cluster):
    return cluster.nodes[0]


@pytest.fixture
def small_directory(tmp_path):
    return write_directory(tmp_path / "small", {"f": b"1"})


def test_publish_fetch_cat_and_resolve(deed, namespace, tmp_path):
    large = os.urandom(9 * 2**20 + 5)
    files = create_files() | {"sub/dir/列.bin": large, "empty": b"", "n" * 200: b"long"}
    source = write_directory(tmp_path / "source", files)
    outcome = deed.run_json("publish", namespace, "a/b", f"{source}/", env={"LC_ALL": "C"})
    version = outcome["parts"][0]["version"]

    assert deed.run_json("fetch", namespace, "a/b", tmp_path / "new/copy")["version"] == version
    assert read_directory(tmp_path / "new/copy") == files
    assert os.listdir(tmp_path / "new") == ["copy"]
    assert deed.run("cat", namespace, "a/b", "sub/dir/列.bin").stdout == large
    assert deed.run("cat", namespace, "a/b", "empty").stdout == b""
    ranged = deed.run("cat", namespace, "a/b", "sub/dir/列.bin", "--offset", "1KiB", "--length", 9)
    assert ranged.stdout == large[1024:1033]
    assert [file["path"] for file in deed.run_json("resolve", namespace, "a/b")["files"]] == sorted(
        files
    )
    assert f"version: {version}\n".encode() in deed.run("resolve", namespace, "a/b").stdout
    assert b"not_found" in deed.run("cat", namespace, "a/b", "absent", exit_code=1).stderr
    assert deed.run_json("resolve", namespace, "absent", exit_code=1)["error"] == "not_found"


def test_outcomes_have_their_exit_codes(deed, namespace, small_directory):
    publish = ["publish", namespace, "part", small_directory]
    operation_id = create_operation_id()
    outcome = deed.run_json(*publish, "--operation-id", operation_id)
    assert deed.run_json(*publish, "--operation-id", operation_id) == outcome
    assert deed.run_json(*publish, exit_code=3)["reason"] == "already_exists"
    deed.run("rm", namespace, "part", "--operation-id", operation_id, exit_code=2)
    text = deed.run("operation", namespace, operation_id).stdout.decode()
    assert f"attempt_id: {outcome['evidence']['attempt_id']}" in text

    unknown = ["operation", namespace, create_operation_id()]
    assert deed.run_json(*unknown, "--timeout", 1.5, exit_code=4)["outcome"] == "unresolved"
    assert deed.run_json(*unknown, "--abort", exit_code=3)["reason"] == "aborted"

    version = outcome["parts"][0]["version"]
    deed.run(*publish, "--if-version", version)
    assert (
        deed.run_json(*publish, "--if-version", version, exit_code=3)["reason"]
        == "version_mismatch"
    )
    deed.run(*publish, "--overwrite")


def test_read_of_a_replaced_version(deed, node, namespace):
    version = node.publish(namespace, "part", {"f": b"old"}).get_version()
    node.publish(namespace, "part", {"f": b"new"}, overwrite="true").expect(200)
    assert deed.run("cat", namespace, "part", "f", "--version", version).stdout == b"old"


def test_rename_clone_snapshot_rm_and_drop(deed, node, namespace, small_directory):
    node.publish(namespace, "tmp", {"kept": b"k", "x": b"", "y": b""}).expect(200)
    deed.run("rename", namespace, "tmp", "a")
    deed.run(
        "clone", "--remove", "x", "--remove", "y", namespace, "a", "b", "--add", small_directory
    )
    deed.run("snapshot", namespace, namespace + ".backup")
    deed.run("clone", namespace, "a", "c", "--to-namespace", namespace + ".backup")
    deed.run("rm", namespace, "a")
    assert deed.list_names(namespace) == ["b"]
    deed.run("drop", namespace)
    assert deed.list_names(namespace) == []
    assert deed.list_names(namespace + ".backup") == ["a", "b", "c"]
    assert node.read_part(namespace + ".backup", "b") == {"f": b"1", "kept": b"k"}


def test_ls_pages_through_everything(deed, node, namespace):
    names = ["a", "b\nforged", "c", "d", "e"]
    for name in names:
        node.publish(namespace, name, {"f": b""}).expect(200)
    node.publish(namespace + ".2", "a", {"f": b""}).expect(200)
    assert deed.list_names(namespace, "--page-size", 2) == names
    assert deed.list_names(namespace, "--start-after", "c") == ["d", "e"]
    assert len(deed.run("ls", namespace).stdout.splitlines()) == len(names)
    listing = deed.run("ls", "--prefix", namespace, "--page-size", 1)
    assert listing.stdout.decode().split() == [namespace, namespace + ".2"]


def test_transaction_file(deed, node, namespace, small_directory):
    version = node.publish(namespace, "old", {"f": b"0"}).get_version()
    mutations = [
        {"type": "put", "namespace": namespace, "name": "new", "directory": str(small_directory)},
        {"type": "remove", "namespace": namespace, "name": "old", "if_version": version},
    ]
    text = json.dumps({"mutations": mutations}, indent=2).replace("\n", "\r\n")
    error = deed.run_json("transaction", "-", stdin=text.encode("utf-16"), exit_code=2)
    assert "UTF-8" in error["message"]
    deed.run("transaction", "-", stdin=text.encode("utf-8-sig"))
    assert node.list_names(namespace) == ["new"]


def test_bad_local_input(deed, node, namespace, small_directory, tmp_path):
    def get_message(*arguments):
        return deed.run_json(*arguments, exit_code=2)["message"]

    publish = ["publish", namespace, "part"]
    assert "absent" in get_message(*publish, tmp_path / "absent")
    assert "Not a directory" in get_message(*publish, small_directory / "f")
    assert "UUIDv7" in get_message(*publish, small_directory, "--operation-id", "")
    assert "empty" in get_message(*publish, small_directory, "--if-version", "")
    assert "limit is 1024" in get_message("publish", namespace, "n" * 1025, small_directory)
    (small_directory / "link").symlink_to("f")
    assert "link" in get_message(*publish, small_directory)
    assert b"UTF-8" in deed.run("rm", namespace, "\udcff", exit_code=2).stderr
    assert b"DIRECTORY" in deed.run(*publish, exit_code=2).stderr
    assert node.list_names(namespace) == []

    node.publish(namespace, "part", {"f": b"other"}).expect(200)
    assert "absent or empty" in get_message("fetch", namespace, "part", small_directory)
    assert (small_directory / "f").read_bytes() == b"1"


def test_status_and_probe(cluster, node):
    status = json.loads(run_deed("--json", "--node", node.url, "status").stdout)
    assert status["server_id"] == node.server_id
    assert status["pool_id"].encode() in run_deed("status", env=cluster.env).stdout
    fleet = json.loads(cluster.run_deed("status", "--json").stdout)
    assert [entry["url"] for entry in fleet["nodes"]] == [entry.url for entry in cluster.nodes]
    assert json.loads(cluster.run_deed("probe", "--json").stdout)["passed"]


def test_exit_code_is_the_outcome_if_standard_output_is_full(deed, namespace, small_directory):
    def run_with_full_output(*arguments):
        with open("/dev/full", "wb") as output:
            command = [DEED, *arguments, *deed.route]
            return subprocess.run(
                command, env=create_environment(), stdout=output, stderr=subprocess.PIPE
            )

    for exit_code, outcome in ((0, b"committed"), (3, b"refused")):
        result = run_with_full_output("publish", namespace, "part", small_directory)
        assert result.returncode == exit_code and outcome in result.stderr, result
    assert run_with_full_output("resolve", namespace, "part").returncode == 1


def test_outcome_goes_to_standard_error_if_the_pipe_is_closed(deed, namespace, small_directory):
    read_descriptor, write_descriptor = os.pipe()
    os.close(read_descriptor)
    command = [DEED, "publish", namespace, "part", small_directory, *deed.route]
    with open(write_descriptor, "wb") as pipe:
        result = subprocess.run(
            command, env=create_environment(), stdout=pipe, stderr=subprocess.PIPE
        )
    assert result.returncode == 0 and b'"outcome":"committed"' in result.stderr, result


@pytest.mark.parametrize(
    ("route", "signal_number"),
    [("--node", signal.SIGTERM), ("--node", signal.SIGHUP), ("--dir", signal.SIGINT)],
)
def test_signalled_mutation_prints_its_operation_id(start_cluster, tmp_path, route, signal_number):
    cluster = start_cluster(1, "--in-memory", "--no-gc")
    (node,) = cluster.nodes
    node.publish("t", "p", {"f": b"1"}).expect(200)
    content = os.urandom(100)
    directory = write_directory(tmp_path / "part", {"f": content})

    def is_content_logged():
        keys = PoolObjects(cluster).list_keys("logs/")
        return any(content in request_object(cluster.env, "GET", key) for key in keys)

    # The node's segments are stored but stay unproven, and no other process can take over.
    node_faults = {"client": node.server_id, "error_after_apply": 1, "read_error": 1}
    node_faults["key_prefix"] = "pool/logs/"  # The node must read the introduction of the CLI.
    takeover_faults = [
        {"key_prefix": prefix, "error_before_apply": 1}
        for prefix in ("pool/logs/", "pool/namespaces/")
    ]
    faults = json.dumps([node_faults, *takeover_faults])
    assert send_request(cluster.endpoint, "PUT", "/_emulator/faults", faults).status < 300
    target = node.url if route == "--node" else cluster.directory
    # The tests may run with SIGINT or SIGHUP ignored.
    command = ["env", "--default-signal", DEED, "publish", "t", "q", directory, route, target]
    with subprocess.Popen(command, env=create_environment(), stderr=subprocess.PIPE) as process:
        wait_until(is_content_logged)
        process.send_signal(signal_number)
        report = json.loads(process.stderr.read().partition(b"the outcome is ")[2].splitlines()[0])
    assert (process.returncode, report["outcome"]) == (-signal_number, "unresolved")
    cluster.set_faults()
    cluster.run_deed("operation", report["namespace"], report["operation_id"])
    assert node.resolve("t", "q").json["operation_id"] == report["operation_id"]
