"""Empty values, printed commands and exit codes of `deed` follow docs/cli.md."""

import json
import shlex

import pytest
from harness import create_operation_id, format_path, run_deed
from migration import run_json


@pytest.mark.parametrize(
    "arguments",
    [
        ("rename", "part", "renamed", "--to-namespace=", "--json"),
        ("drop", "--permanent="),
        ("ls", "--revision", ""),
        ("scan", "f", "--revision", ""),
    ],
)
def test_empty_value_is_rejected(cluster, namespace, arguments):
    cluster.nodes[0].publish(namespace, "part", {"f": b"1"}).expect(200)
    result = cluster.run_deed(arguments[0], namespace, *arguments[1:], exit_code=2)
    assert b"must not be empty" in result.stderr
    assert cluster.nodes[0].list_names(namespace) == ["part"]


@pytest.mark.parametrize("name", ["revision", "page_token"])
def test_empty_position_of_a_listing_is_rejected(cluster, namespace, name):
    cluster.nodes[0].request("GET", format_path(namespace, "parts"), **{name: ""}).expect(400)


def test_failed_verification_of_an_abort_claims_no_absence_of_changes(cluster, namespace):
    node, operation_id = cluster.nodes[0], create_operation_id()
    abort = ("operation", namespace, "--abort", "--verify", "--node", node.url, "--json")
    env = {name: value for name, value in cluster.env.items() if name != "DEED_POOL"}
    run_deed(*abort, operation_id, env=env, exit_code=2)
    node.publish(namespace, "part", {}, {"Idempotency-Key": operation_id}).expect(200)
    result = run_deed(*abort, create_operation_id(), "--pool", "s3://deed/x", env=env, exit_code=4)
    outcome = json.loads(result.stdout)
    assert (outcome["reason"], outcome["evidence"]["verified"]) == ("aborted", False)


def test_undo_command_has_the_store_options(cluster, namespace):
    cluster.nodes[0].publish(namespace, "part", {"f": b"1"}).expect(200)
    options = "--addressing-style path"
    command = run_json(cluster, "drop", namespace, *options.split())["undo"]
    assert options in command
    run_deed(*shlex.split(command)[1:])
    assert cluster.nodes[0].list_names(namespace) == ["part"]


def test_read_succeeds_while_the_store_refuses_writes(start_cluster):
    cluster = start_cluster(1, "--in-memory")
    cluster.nodes[0].publish("t", "part", {"f": b"1"}).expect(200)
    cluster.set_faults(throttle=1, methods=["PUT"])
    assert cluster.run_deed("cat", "t", "part", "f", "--timeout", 6).stdout == b"1"
    cluster.set_faults()
