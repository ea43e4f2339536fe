"""The Debian package, `cmake --install` and the wheel, used from temporary directories."""

import json
import re
import shutil

import pytest
from commands import (
    BUILD_DIRECTORY,
    EXAMPLE_OUTPUT,
    configure_project,
    create_git_repository,
    get_pool_env,
    run_command,
)
from documents import find_code_block, get_code_blocks, replace_placeholders
from harness import REPOSITORY_ROOT, read_directory, write_directory

STRICT_FLAGS = ("-std=c++17", "-Wall", "-Wextra", "-Wpedantic", "-Werror")


@pytest.fixture(scope="module")
def packages(tmp_path_factory):
    directory = tmp_path_factory.mktemp("packages")
    run_command(REPOSITORY_ROOT / "packaging/build_packages.sh", BUILD_DIRECTORY, directory)
    return {path.suffix: path for path in directory.iterdir()}


@pytest.fixture(scope="module")
def package_prefix(packages, tmp_path_factory):
    root = tmp_path_factory.mktemp("root")
    run_command("dpkg", "-x", packages[".deb"], root)
    return root / "usr"


@pytest.fixture(scope="module")
def install_prefix(tmp_path_factory):
    prefix = tmp_path_factory.mktemp("prefix")
    run_command("cmake", "--install", BUILD_DIRECTORY, "--prefix", prefix)
    return prefix


def find_library(prefix):
    [library] = prefix.rglob("libdeedstore.so")
    return library


def build_with_gcc(directory, prefix):
    flags = f"-DCMAKE_CXX_FLAGS={' '.join(STRICT_FLAGS)}"
    configure_project(directory, "g++", f"-DCMAKE_PREFIX_PATH={prefix}", flags)
    run_command("ninja", "-C", directory / "build")
    return directory / "build"


def test_package_depends_on_every_library_that_it_loads(packages, package_prefix):
    depends = run_command("dpkg-deb", "--field", packages[".deb"], "Depends").stdout
    declared_packages = {entry.split()[0] for entry in depends.split(",")}
    assert not [name for name in declared_packages if name.endswith("-dev")]
    binaries = [*(package_prefix / "bin").iterdir(), find_library(package_prefix)]
    sonames = re.findall(r"NEEDED +(\S+)", run_command("objdump", "-p", *binaries).stdout)
    assert "libprotobuf.so.32" in sonames
    for soname in set(sonames):
        matches = run_command("dpkg", "--search", f"*-linux-gnu/{soname}").stdout
        owner = matches.partition(": ")[0]
        names = run_command("dpkg-query", "-W", "-f", "${Package} ${Provides}", owner).stdout
        assert set(re.split("[ ,]+", names)) & declared_packages, soname


def test_packaged_programs_run_a_cluster(package_prefix, tmp_path):
    deed, options = package_prefix / "bin/deed", ("--dir", tmp_path / "cluster")
    part = write_directory(tmp_path / "part", {"count.txt": b"42"})
    run_command(deed, "cluster", "up", "--nodes", 1, "--latency", "none", *options)
    try:
        run_command(deed, "publish", "t", "p", part, *options)
        assert run_command(deed, "cat", "t", "p", "count.txt", *options).stdout == "42"
    finally:
        run_command(deed, "cluster", "down", *options)


def test_package_has_the_documented_files(package_prefix):
    manual = (REPOSITORY_ROOT / "docs/installation.md").read_text()
    paths = re.findall(r"`((?:bin|include|lib|share)/[^`]*)`", manual)
    assert paths
    assert [path for path in paths if not (package_prefix / path).exists()] == []
    assert read_directory(package_prefix / "include") == read_directory(REPOSITORY_ROOT / "include")


def test_systemd_accepts_the_unit_and_its_user(package_prefix, tmp_path):
    root = tmp_path / "root"
    shutil.copytree(package_prefix, root / "usr", symlinks=True)
    (root / "usr/lib/systemd/system/sysinit.target").write_text("[Unit]\n")
    shutil.copy("/bin/kill", root / "usr/bin")  # From procps, a dependency of the package.
    verify = ("systemd-analyze", "verify", f"--root={root}", "deedstore.service")
    assert run_command(*verify).stderr == ""
    assert "deedstore" in run_command("systemd-sysusers", "--dry-run", f"--root={root}").stderr
    (root / "usr/bin/deed").unlink()
    assert "deed is not executable" in run_command(*verify, exit_code=1).stderr


def test_library_exports_exactly_the_public_functions(package_prefix):
    symbols = run_command("nm", "-DCj", "--defined-only", find_library(package_prefix)).stdout
    exported_names = {re.split(r"[(\[]", symbol)[0] for symbol in symbols.splitlines()}
    declared_names = set()
    for header in (package_prefix / "include/deed").iterdir():
        # What remains of the functions are the declarations without a body that are not virtual.
        code = re.sub(r"//.*|\[\[\w+\]\]|\b(virtual|return) [^;]*;", "", header.read_text())
        declarations = r"^ *\w[\w:<> ]+ ([A-Z]\w+)\((?:(?!\{\n)[^;])*?\)(?: const)?;"
        declared_names.update(re.findall(declarations, code, re.MULTILINE))
        declared_names.update(re.findall(r"\b(deed_\w+)\(", code))
    assert all(name.startswith(("deed::", "deed_")) for name in exported_names)
    assert {name.rpartition("::")[2] for name in exported_names} == declared_names


@pytest.mark.parametrize("prefix_name", ["package_prefix", "install_prefix"])
def test_cpp_example_runs_with_find_package(prefix_name, request, cluster, namespace, tmp_path):
    project = shutil.copytree(REPOSITORY_ROOT / "examples/cpp", tmp_path / "project")
    example = build_with_gcc(project, request.getfixturevalue(prefix_name)) / "ingest_merge_query"
    assert run_command(example, namespace, env=get_pool_env(cluster)).stdout == EXAMPLE_OUTPUT
    assert cluster.nodes[0].list_names(namespace) == ["all_1_3_1"]


def test_c_example_runs(package_prefix, cluster, namespace, tmp_path):
    library_directory = find_library(package_prefix).parent
    flags = ["-std=c11", *STRICT_FLAGS[1:], f"-I{package_prefix}/include", "-ldeedstore"]
    flags += [f"-L{library_directory}", f"-Wl,-rpath,{library_directory}"]
    example = tmp_path / "example"
    run_command("gcc", REPOSITORY_ROOT / "examples/c/publish_and_read.c", *flags, "-o", example)
    for outcome in ("committed", "already_exists"):
        output = run_command(example, namespace, env=get_pool_env(cluster)).stdout
        assert output == f"{outcome}\nall_1_1_0/value.txt: 42\n"


def test_library_manual_runs_beside_another_protobuf(package_prefix, start_cluster, tmp_path):
    cluster = start_cluster(1, "--in-memory", "--pool", "s3://deed/manual")
    functions = "\n".join(get_code_blocks("docs/library.md", "cpp"))
    replacements = {"s3://bucket/pool": "s3://deed/manual", '"server-0"': '"embedded"'}
    main = """
        #include <iostream>
        void UseOwnProtobuf();
        int main() {
          UseOwnProtobuf();
          std::cout << *PublishAndRead("value") << " " << VerifyPool({})->part_count;
        }"""
    # The generated code of deedstore calls this function of Debian's protobuf when it is loaded.
    own_protobuf = """
        #include <cstdlib>
        void UseOwnProtobuf() {}
        namespace google::protobuf::internal {
        struct DescriptorTable;
        struct AddDescriptorsRunner { AddDescriptorsRunner(const DescriptorTable*); };
        AddDescriptorsRunner::AddDescriptorsRunner(const DescriptorTable*) { std::abort(); }
        }"""
    lists = f"""
        cmake_minimum_required(VERSION 3.16)
        project(my_database CXX)
        add_library(protobuf STATIC protobuf.cc)
        add_executable(my_database main.cc)
        target_link_libraries(my_database PRIVATE protobuf)
        {find_code_block("docs/installation.md", "cmake", "find_package")}"""
    sources = {"main.cc": replace_placeholders(functions, replacements) + main}
    sources |= {"protobuf.cc": own_protobuf, "CMakeLists.txt": lists}
    project = write_directory(tmp_path / "project", {k: v.encode() for k, v in sources.items()})
    program = build_with_gcc(project, package_prefix) / "my_database"
    assert "AddDescriptorsRunner" in run_command("nm", "-Du", find_library(package_prefix)).stdout
    assert run_command(program, env=get_pool_env(cluster)).stdout == "value 1"
    assert cluster.nodes[0].read_part("db.events", "all_1_1_0") == {"value.bin": b"value"}


@pytest.mark.parametrize("source", ["wheel", "git"])
def test_python_example_runs_after_pip_install(source, packages, cluster, namespace, tmp_path):
    python = tmp_path / "venv/bin/python"
    run_command("/usr/bin/python3", "-m", "venv", "--system-site-packages", tmp_path / "venv")
    requirement = packages[".whl"]
    if source == "git":
        url = create_git_repository(tmp_path / "repository")
        requirement = f"git+{url}#subdirectory=clients/python"
    run_command(python, "-m", "pip", "install", "--no-index", "--no-build-isolation", requirement)
    assert list((tmp_path / "venv").glob("lib/*/site-packages/deedstore/py.typed"))
    example = shutil.copy(REPOSITORY_ROOT / "examples/python/ingest_merge_query.py", tmp_path)
    urls = [node.url for node in cluster.nodes]
    assert run_command(python, "-I", example, namespace, *urls).stdout == EXAMPLE_OUTPUT


def test_packages_have_one_version(packages):
    versions = {re.split("[-_]", path.name)[1] for path in packages.values()}
    assert len(packages) == 3 and len(versions) == 1


def test_every_test_directory_is_built():
    commands = json.loads((BUILD_DIRECTORY / "compile_commands.json").read_text())
    files = [command["file"] for command in commands]
    for lists in (REPOSITORY_ROOT / "tests").glob("*/CMakeLists.txt"):
        batch_directory = BUILD_DIRECTORY / "tests" / lists.parent.name
        prefixes = (f"{lists.parent}/", f"{batch_directory}/")
        is_built = any(file.startswith(prefixes) for file in files)
        assert is_built, f"add {lists.parent.name} to the top-level CMakeLists.txt"
