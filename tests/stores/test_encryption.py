"""Server-side encryption on a MinIO server that has a KMS key."""

import base64
import json
import os

import pytest
from harness import run_deed, write_directory
from minio import start_minio


@pytest.fixture(scope="module")
def store(tmp_path_factory):
    key = {"MINIO_KMS_SECRET_KEY": f"pool-key:{base64.b64encode(os.urandom(32)).decode()}"}
    with start_minio(tmp_path_factory.mktemp("store"), env=key) as started:
        yield started


def run_s3api(store, *arguments):
    result = store.run_aws("s3api", *arguments, "--bucket", store.bucket)
    assert result.returncode == 0, result.stderr
    return json.loads(result.stdout)


@pytest.mark.parametrize(
    ("algorithm", "key_options"), [("AES256", []), ("aws:kms", ["--sse-kms-key-id", "pool-key"])]
)
def test_objects_are_encrypted(store, tmp_path, algorithm, key_options):
    prefix = algorithm[:3]
    options = ["--pool", f"s3://{store.bucket}/{prefix}", "--sse", algorithm, *key_options]
    content = os.urandom(2**21)
    directory = write_directory(tmp_path / "part", {"large": content, "small": b"1"})
    run_deed("publish", "t", "part", directory, *options, env=store.env)
    assert run_deed("cat", "t", "part", "large", *options, env=store.env).stdout == content
    objects = run_s3api(store, "list-objects-v2", "--prefix", f"{prefix}/")["Contents"]
    keys_by_kind = {entry["Key"].split("/")[1]: entry["Key"] for entry in objects}
    for kind in ["blobs", "logs", "secret"]:
        head = run_s3api(store, "head-object", "--key", keys_by_kind[kind])
        assert head["ServerSideEncryption"] == algorithm
        assert ("pool-key" in head.get("SSEKMSKeyId", "")) == bool(key_options)


@pytest.mark.parametrize(
    ("options", "expected_message"),
    [
        (["--sse", "kms"], b"must be AES256"),
        (["--sse", "AES256", "--sse-kms-key-id", "key"], b"needs the server-side encryption"),
    ],
)
def test_invalid_settings_are_refused(store, options, expected_message):
    options = [*options, "--pool", f"s3://{store.bucket}/unused"]
    assert expected_message in run_deed("probe", *options, env=store.env, exit_code=2).stderr
