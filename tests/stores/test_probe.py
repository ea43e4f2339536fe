"""`deed probe` and a starting node against stores that are unsafe for a pool, or versioned."""

import contextlib
import json
import subprocess

import pytest
from harness import BINARY_DIRECTORY, run_deed
from minio import ACCESS_KEY_ID, SECRET_ACCESS_KEY, LocalStore, start_minio
from signed_request import list_objects

POOL = {"DEED_POOL": "s3://deed/pool"}


@contextlib.contextmanager
def start_emulator(*arguments):
    command = [BINARY_DIRECTORY / "deed-emulator", "--listen=127.0.0.1:0", *arguments]
    command += [f"--access-key-id={ACCESS_KEY_ID}", f"--secret-access-key={SECRET_ACCESS_KEY}"]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as emulator:
        try:
            yield LocalStore(json.loads(emulator.stdout.readline())["endpoint"], "deed", None)
        finally:
            emulator.kill()


def has_versioning_warning(store):
    result = run_deed("probe", "--json", env=store.env | POOL)
    is_reported = b"the bucket is versioned" in result.stdout + result.stderr
    assert (
        not is_reported or "the bucket is not versioned" not in json.loads(result.stdout)["passed"]
    )
    return is_reported


@pytest.mark.parametrize(
    ("defect", "expected_message"),
    [
        ("--ignore-conditions", "the store is unsafe for a pool"),
        ("--racing-creates-win", "create-if-absent admits one of several racing writers"),
    ],
)
def test_defective_store_is_refused(defect, expected_message):
    with start_emulator(defect) as store:
        for arguments in (["probe"], ["node", "--server-id=first", "--listen=127.0.0.1:0"]):
            result = run_deed(*arguments, "--json", env=store.env | POOL, exit_code=1)
            error = json.loads(result.stdout)
            assert error["error"] == "misconfigured"
            assert expected_message in error["message"]
        assert [key for key in list_objects(store.env | POOL) if "probe/" not in key] == []


@pytest.mark.parametrize("arguments", [[], ["--versioned"]])
def test_versioned_emulator_bucket_is_reported(arguments):
    with start_emulator(*arguments) as store:
        assert has_versioning_warning(store) == bool(arguments)


def test_versioned_minio_bucket_is_reported(tmp_path):
    with start_minio(tmp_path) as store:
        assert not has_versioning_warning(store)
        arguments = ["--bucket", store.bucket, "--versioning-configuration", "Status=Enabled"]
        result = store.run_aws("s3api", "put-bucket-versioning", *arguments)
        assert result.returncode == 0, result.stderr
        assert has_versioning_warning(store)
