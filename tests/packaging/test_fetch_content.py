"""Another project builds the library from a git URL."""

import json
import os
import shutil

import pytest
from commands import (
    COMMAND_TIMEOUT_S,
    EXAMPLE_OUTPUT,
    configure_project,
    create_git_repository,
    get_pool_env,
    run_command,
)
from documents import find_code_block
from harness import REPOSITORY_ROOT


@pytest.fixture
def project(tmp_path):
    directory = shutil.copytree(REPOSITORY_ROOT / "examples/cpp", tmp_path / "project")
    (directory / "CMakeLists.txt").write_text(f"""
        cmake_minimum_required(VERSION 3.25)
        project(my_database CXX)
        set(DEEDSTORE_URL {create_git_repository(tmp_path / "repository")})
        add_executable(my_database ingest_merge_query.cc)
        {find_code_block("docs/installation.md", "cmake", "FetchContent")}""")
    return directory


@pytest.mark.timeout(COMMAND_TIMEOUT_S)
def test_builds_only_the_library(project, cluster, namespace):
    unneeded_packages = ("CLI11", "GTest", "LibArchive", "mimalloc")
    options = [f"-DCMAKE_DISABLE_FIND_PACKAGE_{name}=ON" for name in unneeded_packages]
    options += ["-DCMAKE_CXX_COMPILER_LAUNCHER=ccache", "-DCMAKE_EXPORT_COMPILE_COMMANDS=ON"]
    configure_project(project, "clang++-19", *options)
    build_directory = project / "build"
    commands = json.loads((build_directory / "compile_commands.json").read_text())
    [own_command] = [entry["command"] for entry in commands if "_deps/" not in entry["file"]]
    assert "-W" not in own_command and "c++2" not in own_command

    # With relative paths, a later run in another temporary directory hits the cache.
    env = {"CCACHE_BASEDIR": str(project), "CCACHE_NOHASHDIR": "1"}
    job_count = os.environ.get("DEED_JOB_COUNT", min(len(os.sched_getaffinity(0)), 8))
    run_command("ninja", "-C", build_directory, "-j", job_count, env=env)
    assert not list(build_directory.glob("_deps/deedstore-build/bin/*"))
    result = run_command(build_directory / "my_database", namespace, env=get_pool_env(cluster))
    assert result.stdout == EXAMPLE_OUTPUT


def test_names_the_required_compiler(project):
    error = " ".join(configure_project(project, "g++", exit_code=1).stderr.split())
    assert "needs clang-19, but CMAKE_CXX_COMPILER is GNU" in error
