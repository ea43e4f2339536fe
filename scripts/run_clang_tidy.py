"""Runs clang-tidy on C++ sources, with the compiler options of build/release.

Most of clang-tidy's time goes into headers, so the sources of a unity target are concatenated and
checked together. A file that includes them would not do: unused constants and aliases are reported
only in the main file. This also finds a name that two sources of a target define, before a new
source moves both into one batch of the build.
"""

import argparse
import dataclasses
import json
import re
import shlex
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

REPOSITORY_ROOT = Path(__file__).resolve().parent.parent
BUILD_DIRECTORY = REPOSITORY_ROOT / "build/release"
CLANG_TIDY = ("clang-tidy-19", "--quiet", f"--config-file={REPOSITORY_ROOT / '.clang-tidy'}")
# readability-duplicate-include forgets the earlier includes at an #undef.
SOURCE_SEPARATOR = "#undef DEED_SOURCE_SEPARATOR"


@dataclasses.dataclass
class UnityTarget:
    object_directory: Path
    compiler_options: list[str]
    sources: list[Path]


def find_unity_targets(build_directory: Path, sources: set[Path]) -> list[UnityTarget]:
    """Returns the targets that compile some of `sources` in batches, the largest first."""
    targets: dict[Path, UnityTarget] = {}
    for entry in json.loads((build_directory / "compile_commands.json").read_text()):
        batch = Path(entry["file"])
        if batch.parent.name != "Unity":
            continue
        arguments = shlex.split(entry["command"])
        options = arguments[1 : arguments.index("-o")]
        for source in map(Path, re.findall(r'#include "(.+)"', batch.read_text())):
            if source in sources:
                target = targets.setdefault(batch.parent, UnityTarget(batch.parent, options, []))
                target.sources.append(source)
    return sorted(targets.values(), key=lambda target: -len(target.sources))


def run_clang_tidy(*arguments: str | Path) -> str:
    """Returns the findings, or an empty string if clang-tidy succeeds."""
    result = subprocess.run([*CLANG_TIDY, *arguments], capture_output=True, text=True)
    if result.returncode == 0:
        return ""
    return result.stdout or f"{arguments[0]}: exit code {result.returncode}\n{result.stderr}"


def check_target(target: UnityTarget) -> str:
    """Returns the findings, with the paths and line numbers of the original sources."""
    lines, locations = [], []
    for source in target.sources:
        source_lines = [*source.read_text().split("\n"), SOURCE_SEPARATOR]
        lines += source_lines
        locations += [f"{source}:{index + 1}" for index in range(len(source_lines))]
    path = target.object_directory / "concatenated.cc"
    path.write_text("\n".join(lines) + "\n")
    include_options = sorted({f"-iquote{source.parent}" for source in target.sources})
    findings = run_clang_tidy(path, "--", *target.compiler_options, *include_options)
    location_pattern = rf"{re.escape(str(path))}:(\d+)"
    return re.sub(location_pattern, lambda match: locations[int(match[1]) - 1], findings)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("sources", nargs="+", type=Path)
    parser.add_argument("--job-count", type=int, default=2)
    parser.add_argument("--build-directory", type=Path, default=BUILD_DIRECTORY)
    arguments = parser.parse_args()
    sources = {source.resolve() for source in arguments.sources}
    targets = find_unity_targets(arguments.build_directory, sources)
    other_sources = sources.difference(*(target.sources for target in targets))
    with ThreadPoolExecutor(arguments.job_count) as executor:
        futures = [executor.submit(check_target, target) for target in targets]
        for source in sorted(other_sources):
            futures.append(executor.submit(run_clang_tidy, source, "-p", arguments.build_directory))
    findings = "".join(future.result() for future in futures)
    print(findings or f"clang-tidy found nothing in {len(sources)} sources")
    return 1 if findings else 0


if __name__ == "__main__":
    sys.exit(main())
