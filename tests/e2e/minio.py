"""A private MinIO server on loopback, with an empty bucket. `./run install` installs MinIO."""

import contextlib
import dataclasses
import os
import subprocess
from pathlib import Path

import pytest
from cluster_access import find_free_ports
from harness import REPOSITORY_ROOT, TIMEOUT_S, create_certificate, create_environment, wait_until

MINIO = REPOSITORY_ROOT / ".tools/bin/minio"
ACCESS_KEY_ID = "deedtest"
SECRET_ACCESS_KEY = "deedtestsecret"
REGION = "us-east-1"
MAX_START_COUNT = 5


@dataclasses.dataclass(frozen=True)
class LocalStore:
    """An S3 server that a test started."""

    endpoint: str
    bucket: str
    ca_file: Path | None

    @property
    def env(self):
        """The AWS variables that select this server."""
        variables = {
            "AWS_ENDPOINT_URL": self.endpoint,
            "AWS_ACCESS_KEY_ID": ACCESS_KEY_ID,
            "AWS_SECRET_ACCESS_KEY": SECRET_ACCESS_KEY,
            "AWS_REGION": REGION,
        }
        return variables | ({"AWS_CA_BUNDLE": str(self.ca_file)} if self.ca_file else {})

    def run_aws(self, *arguments):
        """Runs Debian's AWS CLI against this server."""
        return subprocess.run(
            ["/usr/bin/aws", "--endpoint-url", self.endpoint, "--output", "json", *arguments],
            env=create_environment(self.env | {"AWS_MAX_ATTEMPTS": "1", "no_proxy": "127.0.0.1"}),
            capture_output=True,
            text=True,
            timeout=TIMEOUT_S,
        )

    def create_bucket(self):
        return self.run_aws("s3api", "create-bucket", "--bucket", self.bucket)


def require_program(path):
    if not path.exists():
        pytest.skip(f"{path} is missing; run ./run install, which needs micromamba")


def install_certificate(directory):
    """Writes a certificate and its key under the names that MinIO reads, and returns the former."""
    certificate, key = create_certificate(directory, "minio")
    key.rename(directory / "private.key")
    return certificate.rename(directory / "public.crt")


@contextlib.contextmanager
def run_minio_process(directory, address, env):
    """Yields true when the server is ready, or false if it exited."""
    environment = {
        "PATH": os.defpath,
        "HOME": str(directory),
        "MINIO_ROOT_USER": ACCESS_KEY_ID,
        "MINIO_ROOT_PASSWORD": SECRET_ACCESS_KEY,
        "MINIO_REGION": REGION,
        "MINIO_UPDATE": "off",
        "MINIO_CALLHOME_ENABLE": "off",
        "MINIO_BROWSER": "off",
    } | env
    command = [MINIO, "server", "--address", address, "--certs-dir", "certs", "data"]
    log_path = directory / "minio.log"
    with log_path.open("wb") as log:
        process = subprocess.Popen(command, cwd=directory, env=environment, stdout=log, stderr=log)
    try:
        # MinIO prints its address when it has bound the port and loaded its storage.
        wait_until(lambda: process.poll() is not None or b"API: http" in log_path.read_bytes())
        yield process.poll() is None
    finally:
        process.kill()
        process.wait()


@contextlib.contextmanager
def start_minio(directory, bucket="deed", use_tls=False, env=None):
    """Yields a LocalStore that keeps its data and minio.log under `directory`."""
    require_program(MINIO)
    directory = Path(directory).resolve() / "minio"
    (directory / "certs").mkdir(parents=True)
    ca_file = install_certificate(directory / "certs") if use_tls else None
    # MinIO cannot bind port 0, and another process can take a free port first.
    for _ in range(MAX_START_COUNT):
        address = f"127.0.0.1:{find_free_ports(1)[0]}"
        with run_minio_process(directory, address, env or {}) as is_ready:
            if is_ready:
                minio = LocalStore(f"{'https' if use_tls else 'http'}://{address}", bucket, ca_file)
                result = minio.create_bucket()
                assert result.returncode == 0, result.stderr
                yield minio
                return
    raise AssertionError(f"MinIO did not start: {(directory / 'minio.log').read_text()}")
