"""Commands that a user runs outside the checkout."""

import os
import shutil
import subprocess

from harness import BINARY_DIRECTORY, REPOSITORY_ROOT, create_environment

BUILD_DIRECTORY = BINARY_DIRECTORY.resolve().parent
EXAMPLE_OUTPUT = "part_count=3 sum=45150\npart_count=1 sum=45150\n"
# One command compiles the whole library, possibly on two loaded cores.
COMMAND_TIMEOUT_S = 3600


def run_command(*command, env=None, cwd=None, exit_code=0):
    result = subprocess.run(
        list(map(str, command)),
        env=create_environment(env),
        cwd=cwd,
        stdin=subprocess.DEVNULL,
        capture_output=True,
        text=True,
        timeout=COMMAND_TIMEOUT_S,
    )
    assert result.returncode == exit_code, result.stdout[-4000:] + result.stderr[-4000:]
    return result


def get_pool_env(cluster):
    return cluster.env | {
        "DEED_POOL": cluster.description["pool"],
        "AWS_ENDPOINT_URL": cluster.endpoint,
    }


def create_git_repository(directory):
    """Commits the working tree, with its uncommitted changes, and returns the URL."""
    generated = shutil.ignore_patterns(".*", "build", "__pycache__")
    shutil.copytree(REPOSITORY_ROOT, directory, ignore=generated)
    env = {"GIT_CONFIG_GLOBAL": os.devnull}
    identity = ("-c", "user.name=test", "-c", "user.email=test@localhost")
    for arguments in ("init", "-b", "main"), ("add", "."), (*identity, "commit", "-m", "Import"):
        run_command("git", *arguments, env=env, cwd=directory)
    return directory.as_uri()


def configure_project(directory, compiler, *options, **keywords):
    command = ("cmake", "-G", "Ninja", "-S", directory, "-B", directory / "build")
    return run_command(*command, f"-DCMAKE_CXX_COMPILER={compiler}", *options, **keywords)
