"""Builds programs that contain the mutants, from the objects of the release build.

Only the product's objects that include an edited file are compiled again. They precede the static
libraries on the linker's command line, so the linker never loads the members that they replace.
"""

import json
import os
import shlex
import shutil
import subprocess
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from mutant_list import REPOSITORY, Mutant, MutantError
from mutant_switches import PRELUDE, add_switches

BUILD_DIRECTORY = REPOSITORY / "build/release"
MUTANT_BUILD_DIRECTORY = REPOSITORY / "build/mutants"


def run_build_step(command: list[str], environment: dict[str, str] | None = None) -> str:
    step = subprocess.run(
        command, cwd=BUILD_DIRECTORY, env=environment, capture_output=True, text=True
    )
    if step.returncode != 0:
        raise MutantError(f"{command[0]} failed:\n{(step.stdout + step.stderr)[-1500:]}")
    return step.stdout


def read_dependent_objects() -> dict[Path, set[str]]:
    """Returns, for each source and header, the objects that include it."""
    objects_by_input = defaultdict(set)
    for record in run_build_step(["ninja", "-t", "deps"]).strip().split("\n\n"):
        header, *inputs = record.splitlines()
        for name in inputs:
            path = Path(os.path.normpath(BUILD_DIRECTORY / name.strip()))
            objects_by_input[path].add(header.partition(": ")[0])
    return objects_by_input


def write_mutated_sources(mutants: list[Mutant]) -> list[str]:
    """Returns the names of the edited files."""
    names = sorted({edit.file for mutant in mutants for edit in mutant.edits})
    sources = {name: (REPOSITORY / name).read_text() for name in names}
    shutil.rmtree(MUTANT_BUILD_DIRECTORY / "src", ignore_errors=True)
    for name, text in (add_switches(mutants, sources) | {"prelude.h": PRELUDE}).items():
        (MUTANT_BUILD_DIRECTORY / name).parent.mkdir(parents=True, exist_ok=True)
        (MUTANT_BUILD_DIRECTORY / name).write_text(text)
    return names


def get_replacement(object_name: str) -> Path:
    return MUTANT_BUILD_DIRECTORY / object_name.replace("/", "_")


def compile_replacement(step: dict[str, str], edited_names: list[str]) -> None:
    """`step` compiles a batch of sources in the release build."""
    text = (BUILD_DIRECTORY / step["file"]).read_text()
    for name in edited_names:
        text = text.replace(str(REPOSITORY / name), str(MUTANT_BUILD_DIRECTORY / name))
    output = get_replacement(step["output"])
    batch = output.with_suffix("")
    batch.write_text(f'#include "prelude.h"\n{text}')
    launcher, compiler, *arguments = shlex.split(step["command"])
    flags = [f"-I{MUTANT_BUILD_DIRECTORY}/src", *arguments[: arguments.index("-MD")]]
    # An edit may leave a variable unused or a statement unreachable, and the build has -Werror.
    command = [launcher, compiler, *flags, "-w", "-g0", "-c", str(batch), "-o", str(output)]
    # A separate cache keeps these objects from evicting those of ordinary builds.
    run_build_step(command, os.environ | {"CCACHE_DIR": str(MUTANT_BUILD_DIRECTORY / "ccache")})


def link_program(step: dict[str, str], object_names: set[str]) -> None:
    # CMake writes a link command as `: && COMMAND && :`.
    linker, *arguments = shlex.split(step["command"].split("&&")[1])
    output = MUTANT_BUILD_DIRECTORY / Path(step["output"]).name
    arguments[arguments.index("-o") + 1] = str(output)
    inputs = run_build_step(["ninja", "-t", "inputs", step["output"]]).splitlines()
    replacements = [str(get_replacement(name)) for name in inputs if name in object_names]
    run_build_step([linker, *replacements, *arguments, "-s"])


def build_programs(mutants: list[Mutant], program_names: list[str], job_count: int) -> None:
    """Writes the programs to MUTANT_BUILD_DIRECTORY."""
    edited_names = write_mutated_sources(mutants)
    run_build_step(["ninja", f"-j{job_count}", *program_names])
    steps = {step["output"]: step for step in json.loads(run_build_step(["ninja", "-t", "compdb"]))}
    inputs = run_build_step(["ninja", "-t", "inputs", *program_names]).splitlines()
    product_inputs = {name for name in inputs if name.startswith("src/")}
    objects_by_input = read_dependent_objects()
    object_names = {
        object_name
        for name in edited_names
        for object_name in objects_by_input[REPOSITORY / name] & product_inputs
    }
    with ThreadPoolExecutor(job_count) as executor:
        list(
            executor.map(lambda name: compile_replacement(steps[name], edited_names), object_names)
        )
    for name in program_names:
        link_program(steps[f"bin/{name}"], object_names)
