"""The main job on the emulator and on a real MinIO."""

import json
import os
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import Cluster, create_files, create_operation_id, read_directory
from minio import start_minio

NAMESPACE = "db.events"


@pytest.fixture(params=["emulator", "minio"])
def job_cluster(request, tmp_path):
    if request.param == "emulator":
        yield from run_cluster(tmp_path)
    else:
        with start_minio(tmp_path) as minio:
            arguments = ["--endpoint", minio.endpoint, "--pool", f"s3://{minio.bucket}/pool"]
            yield from run_cluster(tmp_path, *arguments, env=minio.env)


def run_cluster(tmp_path, *arguments, env=None):
    cluster = Cluster(tmp_path / "cluster", 3, "--chunk-size", "1MiB", *arguments, env=env)
    yield cluster
    cluster.stop()


def race_for_name(nodes, name, files):
    with ThreadPoolExecutor() as executor:
        responses = list(executor.map(lambda node: node.publish(NAMESPACE, name, files), nodes))
    statuses = [response.status for response in responses]
    assert sorted(statuses) == [200] + [412] * (len(nodes) - 1)
    winner_index = statuses.index(200)
    part = nodes[0].resolve(NAMESPACE, name).expect(200).json
    assert part["owner"] == nodes[winner_index].server_id
    assert part["operation_id"] == responses[winner_index].json["operation_id"]


def test_publish_race_merge_rename_kill_and_read_back(job_cluster, tmp_path):
    first, second, third = nodes = job_cluster.nodes
    removals = []
    for index, node in enumerate(nodes):
        version = node.publish(NAMESPACE, f"source_{index}", create_files()).get_version()
        removals.append(
            {
                "type": "remove",
                "namespace": NAMESPACE,
                "name": f"source_{index}",
                "if_version": version,
            }
        )
    expected = {f"raced_{index}": create_files() for index in range(5)}
    for name, files in expected.items():
        race_for_name(nodes, name, files)

    expected["merged"] = create_files() | {
        "wide/column.bin": os.urandom(7 * 2**20 + 1),
        "empty": b"",
    }
    upload_id = second.stage(NAMESPACE, expected["merged"])
    put = {"type": "put", "namespace": NAMESPACE, "name": "tmp", "upload_id": upload_id}
    second.commit(put, *removals).expect(200)
    rename = {"type": "rename", "namespace": NAMESPACE, "name": "tmp", "to_name": "merged"}
    headers = {"Idempotency-Key": create_operation_id()}
    version = first.commit(rename, headers=headers).get_version()

    assert NAMESPACE in first.get_status()["led_namespaces"]
    first.kill()
    assert third.commit(rename, headers=headers).get_version() == version
    job_cluster.restart_node(first)
    expected["after_restart"] = create_files()
    first.publish(NAMESPACE, "after_restart", expected["after_restart"]).expect(200)

    for node in nodes:
        assert node.list_names(NAMESPACE) == sorted(expected)
        assert {name: node.read_part(NAMESPACE, name) for name in expected} == expected
    job_cluster.run_deed("fetch", NAMESPACE, "merged", tmp_path / "fetched")
    assert read_directory(tmp_path / "fetched") == expected["merged"]
    assert json.loads(job_cluster.run_deed("probe", "--json").stdout)["passed"]
