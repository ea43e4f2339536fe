"""The programs that "./run test-engines" installs, confined to one endpoint."""

import os
import subprocess
from pathlib import Path

from harness import REPOSITORY_ROOT, create_environment

SCRIPT_DIRECTORY = Path(__file__).parent
ENGINE_DIRECTORY = REPOSITORY_ROOT / ".tools/engines"
AWS = ENGINE_DIRECTORY / "aws/bin/aws"
# Debian's older version sends neither checksum headers nor an invocation id.
DEBIAN_AWS = Path("/usr/bin/aws")
NODE = ENGINE_DIRECTORY / "clients/bin/node"
RCLONE = ENGINE_DIRECTORY / "clients/bin/rclone"
CLIENT_PYTHON = ENGINE_DIRECTORY / "clients/bin/python"
LANCE_PYTHON = ENGINE_DIRECTORY / "lance/bin/python"
PROGRAM_TIMEOUT_S = 600


def create_program_environment(aws_env):
    """The region and the credentials are explicit, so that no program looks them up."""
    return create_environment(
        aws_env
        | {
            "AWS_ALLOW_HTTP": "true",
            "AWS_DEFAULT_REGION": aws_env["AWS_REGION"],
            "AWS_PAGER": "",
            "NODE_PATH": str(ENGINE_DIRECTORY / "chdb/node_modules"),
            "RCLONE_CONFIG": os.devnull,
            "RCLONE_CONFIG_POOL_TYPE": "s3",
            "RCLONE_CONFIG_POOL_PROVIDER": "Other",
            "RCLONE_CONFIG_POOL_ENDPOINT": aws_env["AWS_ENDPOINT_URL"],
            "RCLONE_CONFIG_POOL_REGION": aws_env["AWS_REGION"],
            "RCLONE_CONFIG_POOL_ACCESS_KEY_ID": aws_env["AWS_ACCESS_KEY_ID"],
            "RCLONE_CONFIG_POOL_SECRET_ACCESS_KEY": aws_env["AWS_SECRET_ACCESS_KEY"],
        }
    )


def run_program(aws_env, *command, exit_code=0):
    result = subprocess.run(
        list(map(str, command)),
        env=create_program_environment(aws_env),
        capture_output=True,
        text=True,
        timeout=PROGRAM_TIMEOUT_S,
    )
    assert result.returncode == exit_code, result.stderr
    return result


def run_aws(aws_env, *arguments, program=AWS):
    endpoint_arguments = ("--endpoint-url", aws_env["AWS_ENDPOINT_URL"])
    return run_program(aws_env, program, *endpoint_arguments, *arguments)
