"""Commands as process 1 of a container, for which the kernel discards unhandled signals."""

import os
import signal
import socket
import subprocess
from pathlib import Path

import pytest
from harness import DEED, TIMEOUT_S

UNSHARE = ["unshare", "--map-root-user", "--pid", "--kill-child"]
ENVIRONMENT = {
    "PATH": os.defpath,
    "DEED_POOL": "s3://deed/pool",
    "AWS_ACCESS_KEY_ID": "id",
    "AWS_SECRET_ACCESS_KEY": "secret",
    "AWS_EC2_METADATA_DISABLED": "true",
}


@pytest.mark.parametrize(
    "arguments", ["node --server-id=a --listen=127.0.0.1:0", "drop events", "watch events"]
)
def test_sigterm_ends_a_command_that_waits_for_the_store(arguments):
    if subprocess.run([*UNSHARE, "true"], check=False).returncode != 0:
        pytest.skip("PID namespaces are not permitted")
    with socket.create_server(("127.0.0.1", 0)) as store:
        store.settimeout(TIMEOUT_S)
        endpoint = f"--endpoint=http://127.0.0.1:{store.getsockname()[1]}"
        command = [*UNSHARE, DEED, *arguments.split(), endpoint]
        with subprocess.Popen(command, env=ENVIRONMENT) as parent:
            try:
                with store.accept()[0]:
                    children = Path(f"/proc/{parent.pid}/task/{parent.pid}/children")
                    os.kill(int(children.read_text()), signal.SIGTERM)
                    assert parent.wait(TIMEOUT_S) == 128 + signal.SIGTERM
            finally:
                parent.kill()
