"""Runs the store_conformance program against real servers."""

import json
import subprocess

import pytest
from harness import BINARY_DIRECTORY, create_environment
from minio import start_minio
from seaweedfs import start_seaweedfs


def run_conformance_tests(variables, test_filter):
    """`variables` are the AWS variables that select the server."""
    environment = {
        "DEED_TEST_ENDPOINT": variables["AWS_ENDPOINT_URL"],
        "DEED_TEST_ACCESS_KEY_ID": variables["AWS_ACCESS_KEY_ID"],
        "DEED_TEST_SECRET_ACCESS_KEY": variables["AWS_SECRET_ACCESS_KEY"],
        "DEED_TEST_CA_FILE": variables.get("AWS_CA_BUNDLE", ""),
    }
    result = subprocess.run(
        [BINARY_DIRECTORY / "store_conformance", f"--gtest_filter={test_filter}"],
        env=create_environment(environment),
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        errors="replace",
        timeout=600,
    )
    assert result.returncode == 0 and "[       OK ]" in result.stdout, result.stdout


def test_minio_over_http(tmp_path):
    with start_minio(tmp_path) as minio:
        run_conformance_tests(minio.env, "-TlsTest.*")


def test_minio_over_https(tmp_path):
    with start_minio(tmp_path, use_tls=True) as minio:
        run_conformance_tests(minio.env, "*")


def test_seaweedfs(tmp_path):
    # SeaweedFS accepts every region, and needs tens of seconds for a race on one key.
    with start_seaweedfs(tmp_path) as seaweedfs:
        run_conformance_tests(seaweedfs.env, "ConformanceTest.*:-*.Racing*")


@pytest.mark.parametrize("defects", [[], ["--omit-size-in-416", "--ignore-amz-checksums"]])
def test_emulator(defects):
    command = [BINARY_DIRECTORY / "deed-emulator", "--listen", "127.0.0.1:0", "--bucket", "deed"]
    command += ["--latency", "none", "--access-key-id", "key", "--secret-access-key", "secret"]
    with subprocess.Popen([*command, *defects], stdout=subprocess.PIPE) as emulator:
        try:
            variables = {
                "AWS_ENDPOINT_URL": json.loads(emulator.stdout.readline())["endpoint"],
                "AWS_ACCESS_KEY_ID": "key",
                "AWS_SECRET_ACCESS_KEY": "secret",
            }
            # The emulator accepts every region.
            run_conformance_tests(variables, "ConformanceTest.*")
        finally:
            emulator.kill()
