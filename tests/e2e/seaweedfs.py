"""A private SeaweedFS server on loopback, with an empty bucket. `./run install` installs it."""

import contextlib
import json
import subprocess

from cluster_access import find_free_ports
from harness import REPOSITORY_ROOT, wait_until
from minio import ACCESS_KEY_ID, SECRET_ACCESS_KEY, LocalStore, require_program

WEED = REPOSITORY_ROOT / ".tools/bin/weed"
COMPONENTS = ("master", "volume", "filer", "s3")


@contextlib.contextmanager
def start_seaweedfs(directory, bucket="deed"):
    """Yields a LocalStore that keeps its data and seaweedfs.log in `directory`."""
    require_program(WEED)
    credentials = {"accessKey": ACCESS_KEY_ID, "secretKey": SECRET_ACCESS_KEY}
    identity = {"name": "test", "actions": ["Admin"], "credentials": [credentials]}
    (directory / "s3.json").write_text(json.dumps({"identities": [identity]}))
    port_options = [f"-{name}.{kind}" for name in COMPONENTS for kind in ("port", "port.grpc")]
    ports = dict(zip(port_options, find_free_ports(len(port_options)), strict=True))
    command = [WEED, "server", f"-dir={directory}"]
    command += ["-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false"]
    command += ["-master.volumeSizeLimitMB=64", "-volume.max=32", "-volume.minFreeSpace=0"]
    command += ["-filer", "-s3", "-s3.port.iceberg=0", "-s3.config=s3.json"]
    command += [f"{option}={port}" for option, port in ports.items()]
    store = LocalStore(f"http://127.0.0.1:{ports['-s3.port']}", bucket, ca_file=None)
    log_path = directory / "seaweedfs.log"
    with log_path.open("wb") as log:
        process = subprocess.Popen(command, cwd=directory, env={}, stdout=log, stderr=log)
    try:
        wait_until(lambda: process.poll() is not None or store.create_bucket().returncode == 0)
        assert process.poll() is None, log_path.read_text()
        yield store
    finally:
        process.kill()
        process.wait()
