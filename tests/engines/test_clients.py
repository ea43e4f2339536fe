"""The AWS CLI, rclone and pyarrow through the gateway."""

import contextlib
import hashlib
import json
import os
import select
import socket
import socketserver
import subprocess
import threading
import urllib.parse
import uuid
from pathlib import Path

import pytest
from engine_tools import (
    AWS,
    CLIENT_PYTHON,
    DEBIAN_AWS,
    RCLONE,
    SCRIPT_DIRECTORY,
    run_aws,
    run_program,
)
from gateway_client import MIB, BucketClient, get_gateway_env, has_invocation_ids
from harness import (
    DEED,
    REPOSITORY_ROOT,
    create_certificate,
    create_environment,
    create_files,
    read_directory,
    run_deed,
    run_node,
    write_directory,
)


@pytest.fixture
def bucket():
    return f"bucket-{uuid.uuid4().hex}"


@pytest.fixture
def envs(cluster):
    return [get_gateway_env(cluster, node) for node in cluster.nodes]


@pytest.fixture
def files():
    unusual_files = {"empty": b"", "a b/é+%&.txt": b"text", "a b/large": os.urandom(21 * MIB)}
    return create_files(30) | unusual_files


@pytest.mark.parametrize("program", [AWS, DEBIAN_AWS], ids=["current", "debian"])
def test_aws_cli(envs, bucket, files, tmp_path, program):
    def run_cli(node_index, *arguments):
        return run_aws(envs[node_index], *arguments, program=program)

    source = write_directory(tmp_path / "source", files)
    run_cli(0, "s3", "mb", f"s3://{bucket}")
    assert bucket in run_cli(1, "s3", "ls").stdout
    run_cli(0, "s3", "sync", source, f"s3://{bucket}/first")
    assert run_cli(1, "s3", "sync", source, f"s3://{bucket}/first").stdout == ""
    run_cli(1, "s3", "mv", "--recursive", f"s3://{bucket}/first", f"s3://{bucket}/second")
    assert run_cli(2, "s3", "ls", f"s3://{bucket}").stdout.split() == ["PRE", "second/"]
    run_cli(2, "s3", "sync", "--page-size", 7, f"s3://{bucket}/second", tmp_path / "output")
    assert read_directory(tmp_path / "output") == files
    run_cli(0, "s3", "rb", "--force", f"s3://{bucket}")


def test_aws_cli_over_tls_with_generated_credentials(cluster, bucket, files, tmp_path):
    """Over TLS, the CLI sends aws-chunked bodies with trailing checksums."""
    source = write_directory(tmp_path / "source", files)
    certificate, key = create_certificate(tmp_path, "gateway")
    arguments = ["--dir", cluster.directory, "--server-id", bucket, "--s3-listen", "127.0.0.1:0"]
    arguments += ["--listen", "127.0.0.1:0"]
    arguments += ["--tls-certificate-file", certificate, "--tls-key-file", key]
    with run_node(tmp_path / "node.log", *arguments) as node:
        env = {
            "AWS_ACCESS_KEY_ID": node.description["s3_access_key_id"],
            "AWS_SECRET_ACCESS_KEY": node.description["s3_secret_access_key"],
            "AWS_ENDPOINT_URL": node.description["s3_url"],
            "AWS_REGION": "us-east-1",
            "AWS_CA_BUNDLE": str(certificate),
        }
        assert env["AWS_ENDPOINT_URL"].startswith("https://")
        run_aws(env, "s3", "sync", source, f"s3://{bucket}")
        run_aws(env, "s3", "sync", f"s3://{bucket}", tmp_path / "output")
    assert read_directory(tmp_path / "output") == files


def test_rclone_checksum_sync_copies_a_changed_file_of_equal_size(cluster, envs, bucket, tmp_path):
    source = write_directory(tmp_path / "source", {"file": b"old"})
    for content in (b"old", b"new"):
        (source / "file").write_bytes(content)
        run_program(envs[0], RCLONE, "sync", "--checksum", source, f"pool:{bucket}")
        assert BucketClient(cluster, cluster.nodes[1], bucket).get("file") == content


def test_rclone(cluster, envs, bucket, files, tmp_path):
    def run_rclone(node_index, *arguments):
        return run_program(
            envs[node_index], RCLONE, "--retries=1", "--s3-upload-cutoff=8Mi", *arguments
        )

    source = write_directory(tmp_path / "source", files)
    run_rclone(0, "sync", source, f"pool:{bucket}/first")
    run_rclone(1, "check", "--download", source, f"pool:{bucket}/first")
    # rclone must not take an ETag for an MD5 digest.
    listing = json.loads(
        run_rclone(1, "lsjson", "-R", "--files-only", "--hash", f"pool:{bucket}/first").stdout
    )
    assert {entry["Path"] for entry in listing} == set(files)
    for entry in listing:
        digest = hashlib.md5(files[entry["Path"]]).hexdigest()
        assert entry.get("Hashes", {}).get("md5", digest) == digest
    run_rclone(1, "move", f"pool:{bucket}/first", f"pool:{bucket}/second")
    run_rclone(2, "copy", f"pool:{bucket}/second", tmp_path / "output")
    assert read_directory(tmp_path / "output") == files
    assert (tmp_path / "output/empty").stat().st_mtime_ns == (source / "empty").stat().st_mtime_ns

    client = BucketClient(cluster, cluster.nodes[0], bucket)
    client.create_upload("abandoned")
    run_rclone(2, "backend", "cleanup", "-o", "max-age=0s", f"pool:{bucket}")
    assert cluster.nodes[0].list_names(f"{bucket}/s3-uploads") == []
    run_rclone(2, "purge", f"pool:{bucket}")
    assert client.list_keys() == []


def test_pyarrow(cluster, envs, bucket):
    run_program(envs[0], CLIENT_PYTHON, SCRIPT_DIRECTORY / "pyarrow_job.py", "dataset", bucket)
    assert BucketClient(cluster, cluster.nodes[1], bucket).list_keys() == ["table.parquet"]
    assert has_invocation_ids(cluster, bucket)


@contextlib.contextmanager
def start_lossy_proxy(first_url, second_url, handle_lost_response):
    """Yields a URL. The first PUT goes to `first_url` and loses its 200, the rest to the other."""
    has_lost_response = threading.Event()

    class Handler(socketserver.BaseRequestHandler):
        def handle(self):
            is_lossy = (
                self.request.recv(3, socket.MSG_PEEK) == b"PUT" and not has_lost_response.is_set()
            )
            url = urllib.parse.urlsplit(first_url if is_lossy else second_url)
            with socket.create_connection((url.hostname, url.port)) as upstream:
                peers = {self.request: upstream, upstream: self.request}
                while True:
                    source = select.select(list(peers), [], [])[0][0]
                    if not (data := source.recv(MIB)):
                        return
                    if is_lossy and source is upstream and b"HTTP/1.1 200" in data:
                        has_lost_response.set()
                        handle_lost_response()
                        return
                    peers[source].sendall(data)

    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            yield f"http://127.0.0.1:{server.server_address[1]}"
        finally:
            server.shutdown()
    assert has_lost_response.is_set()


@pytest.mark.parametrize("program", ["aws", "pyarrow"])
def test_the_retry_of_an_sdk_does_not_overwrite_a_later_write(
    cluster, envs, bucket, tmp_path, program
):
    client = BucketClient(cluster, cluster.nodes[2], bucket)
    path = tmp_path / "file"
    path.write_bytes(b"first")
    urls = [env["AWS_ENDPOINT_URL"] for env in envs[:2]]
    with start_lossy_proxy(*urls, lambda: client.put("key", b"later")) as url:
        env = envs[0] | {"AWS_ENDPOINT_URL": url}
        if program == "aws":
            run_aws(env, "s3", "cp", path, f"s3://{bucket}/key")
        else:
            # The retry equals that of a forked process whose first try was lost, so it gets 503.
            job = [CLIENT_PYTHON, SCRIPT_DIRECTORY / "pyarrow_job.py", "put", bucket]
            assert "read the object" in run_program(env, *job, exit_code=1).stderr
    assert client.get("key") == b"later"


def test_the_example_in_the_manual(tmp_path):
    manual = (REPOSITORY_ROOT / "docs/s3-gateway.md").read_text()
    script = manual.split("```sh\n")[1].split("```")[0]
    env = create_environment({"PATH": f"{Path(DEED).parent}:{AWS.parent}:{os.defpath}"})
    try:
        output = subprocess.check_output(["bash", "-ec", script], cwd=tmp_path, env=env, text=True)
    finally:
        run_deed("cluster", "down", "--dir", tmp_path / "cluster", exit_code=None)
    assert "hello" in output.splitlines()
