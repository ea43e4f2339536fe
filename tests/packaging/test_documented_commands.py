"""Runs the code blocks of the manual. test_packages.py runs those that need a compiler."""

import json
import os
import re
import sys

import pytest
from commands import run_command
from documents import (
    create_python_manual_script,
    find_code_block,
    get_code_blocks,
    replace_placeholders,
)
from harness import (
    BINARY_DIRECTORY,
    REPOSITORY_ROOT,
    read_directory,
    run_deed,
    run_node,
    write_directory,
)

FILES = {"data.bin": b"x" * 100 + b"y" * 100}


@pytest.fixture
def run_script(tmp_path):
    """Runs shell commands beside the directory my_part, and stops the cluster if one fails."""
    write_directory(tmp_path / "my_part", FILES)
    env = {"PATH": f"{BINARY_DIRECTORY.resolve()}:{os.environ['PATH']}", "no_proxy": "*"}
    yield (
        lambda script: (
            run_command("bash", "-euo", "pipefail", "-c", script, env=env, cwd=tmp_path).stdout
        )
    )
    run_deed("cluster", "down", "--dir", tmp_path / "cluster", exit_code=None)


def test_readme_commands(run_script):
    assert "\n42\n" in run_script(find_code_block("README.md", "sh", "deed cluster up"))


def test_tutorial_commands(run_script):
    output = run_script("".join(get_code_blocks("docs/tutorial.md", "sh")))
    assert '{"outcome":"committed"' in output
    outcomes = re.findall(r"^outcome: (\w+)\noperation_id: (\S+)$", output, re.MULTILINE)
    expected_kinds = ["committed", "refused", "committed", "committed", "committed"]
    assert [kind for kind, _ in outcomes] == expected_kinds
    assert "\nreason: already_exists\n" in output and "\nexit code 3\n" in output

    merge_version, retry_version = re.findall(r"db\.events\tall_1_2_1\t(\S+)", output)
    assert outcomes[2] == outcomes[3] and merge_version == retry_version
    assert "\napple\nbanana\ncherry\n" in output

    listed_parts = re.findall(r"^(all_\w+)\t\S+\t\S+\t(\d+)$", output, re.MULTILINE)
    published_parts = [("all_1_1_0", "6"), ("all_2_2_0", "7")]
    restored_parts = [("all_1_2_1", "13"), ("all_3_3_0", "7")]
    assert listed_parts == published_parts + restored_parts
    assert "\nproblems: 0\n" in output


def test_cli_commands(run_script, tmp_path):
    script = find_code_block("docs/cli.md", "sh", "deed cluster up")
    output = run_script(replace_placeholders(script, {"/tmp/cluster": tmp_path / "cluster"}))
    assert "\nall_1_1_0\t" in output
    assert read_directory(tmp_path / "copy") == FILES


def test_cli_node_command(cluster, tmp_path):
    command = find_code_block("docs/cli.md", "sh", "deed node --server-id")
    replacements = {"s3://bucket/pool": "s3://deed/node-command", "deed node": ""}
    replacements |= {"127.0.0.1:9100": "127.0.0.1:0", "0.0.0.0:9101": "127.0.0.1:0"}
    arguments = replace_placeholders(command, replacements).split()
    env = cluster.env | {"AWS_ENDPOINT_URL": cluster.endpoint}
    with run_node(tmp_path / "log", *arguments, env=env) as node:
        assert node.get_status()["server_id"] == "db-7"


def test_cli_transaction_file(cluster, namespace, tmp_path):
    node = cluster.nodes[0]
    for name in ("all_1_1_0", "all_2_2_0"):
        node.publish(namespace, name, FILES).expect(200)
    merged = write_directory(tmp_path / "merged", FILES)
    text = find_code_block("docs/cli.md", "json", "mutations")
    text = replace_placeholders(text, {"db.events": namespace, '"merged"': json.dumps(str(merged))})
    cluster.run_deed("transaction", "-", stdin=text.encode())
    assert node.list_names(namespace) == ["all_1_2_1"]


def test_http_commands(run_script, cluster, namespace):
    script = find_code_block("docs/http-api.md", "sh", "curl")
    replacements = {"http://127.0.0.1:9100": cluster.nodes[0].url, "db.events": namespace}
    output = run_script(replace_placeholders(script, replacements))
    outcome, _ = json.JSONDecoder().raw_decode(output)
    assert outcome["outcome"] == "committed" and "manifest_id" in output
    assert (
        outcome.keys() == json.loads(find_code_block("docs/http-api.md", "json", "outcome")).keys()
    )
    assert output.endswith("x" * 100 + "data.bin\n")


def test_http_transaction(cluster, namespace):
    node = cluster.nodes[0]
    text = find_code_block("docs/http-api.md", "json", "mutations")
    put, *removals = json.loads(replace_placeholders(text, {'"t"': f'"{namespace}"'}))["mutations"]
    put["upload_id"] = node.stage(namespace, FILES)
    for removal in removals:
        removal["if_version"] = node.publish(namespace, removal["name"], FILES).get_version()
    node.commit(put, *removals).expect(200)
    assert node.list_names(namespace) == ["all_1_2_1"]


def test_python_manual(start_cluster):
    """tests/engines runs the block that needs pyarrow too."""
    cluster = start_cluster(2, "--in-memory")
    script = create_python_manual_script(cluster, excluded_text="import pyarrow")
    env = {"PYTHONPATH": str(REPOSITORY_ROOT / "clients/python")}
    assert run_command(sys.executable, "-c", script, env=env).stdout.startswith("saved as version")
    assert cluster.nodes[0].read_part("db.events", "all_1_2_1") == {"value.txt": b"1\n2\n3\n"}
