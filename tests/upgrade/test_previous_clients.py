"""The examples and the Python client of each earlier release, unchanged, on this release."""

import shutil
import sys

from commands import (
    BUILD_DIRECTORY,
    EXAMPLE_OUTPUT,
    configure_project,
    get_pool_env,
    run_command,
)
from harness import BINARY_DIRECTORY


def test_cpp_example(previous_source_directory, cluster, namespace, tmp_path):
    run_command("cmake", "--install", BUILD_DIRECTORY, "--prefix", tmp_path / "prefix")
    project = shutil.copytree(previous_source_directory / "examples/cpp", tmp_path / "project")
    configure_project(project, "g++", f"-DCMAKE_PREFIX_PATH={tmp_path / 'prefix'}")
    run_command("ninja", "-C", project / "build")
    example = project / "build/ingest_merge_query"
    assert run_command(example, namespace, env=get_pool_env(cluster)).stdout == EXAMPLE_OUTPUT


def test_python_example(previous_source_directory, cluster, namespace):
    example = previous_source_directory / "examples/python/ingest_merge_query.py"
    env = {"PYTHONPATH": str(previous_source_directory / "clients/python")}
    urls = [node.url for node in cluster.nodes]
    assert run_command(sys.executable, example, namespace, *urls, env=env).stdout == EXAMPLE_OUTPUT


def test_python_client_passes_its_own_tests(previous_source_directory, tmp_path):
    command = (sys.executable, "-m", "pytest", f"--basetemp={tmp_path}", "tests/python_client")
    env = {"DEED_BIN_DIR": str(BINARY_DIRECTORY.resolve())}
    if previous_source_directory.name == "release-0.6":
        run_command(*command, env=env, cwd=previous_source_directory)
        return
    # Finishing an open upload now needs `put_numbers`, which is an upgrade step in the changelog.
    open_upload_tests = "tests/python_client/test_open_upload_calls.py"
    run_command(*command, f"--ignore={open_upload_tests}", env=env, cwd=previous_source_directory)
    if (previous_source_directory / open_upload_tests).exists():
        command = (*command[:-1], open_upload_tests)
        result = run_command(*command, env=env, cwd=previous_source_directory, exit_code=1)
        failures = result.stdout.partition("= FAILURES =")[2].split("\n___")[1:]
        assert failures and all("the put_numbers of all files" in text for text in failures)
