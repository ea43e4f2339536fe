"""Runs each script of this directory. A script shows one bug on unchanged programs.

It exits with 0 if the product behaves, with 1 after a line "FINDING: ...", and with 2 if its set-up
fails. With --control, it leaves the trigger out. Codes such as VIEW4 are from journal/promises.md.
"""

import contextlib
import itertools
import os
import re
import signal
import subprocess
import sys
import tomllib
from pathlib import Path

import pytest

DIRECTORY = Path(__file__).resolve().parent
REPOSITORY = DIRECTORY.parent.parent
TIMEOUT_S = 600
MAX_CONTROL_RUN_COUNT = 3

KNOWN_BUGS = tomllib.loads((DIRECTORY / "known_bugs.toml").read_text())
OPEN_BUGS = {name: title for title, names in KNOWN_BUGS["open"].items() for name in names}
SCRIPT_NAMES = sorted(
    path.stem for path in DIRECTORY.glob("*.py") if not path.name.startswith(("_", "test_"))
)


class BugShownError(AssertionError):
    """Only this failure is expected, so a mark hides no broken script."""


def create_parameter(name):
    marks = []
    if name in OPEN_BUGS:
        # Not strict, because most scripts depend on timing.
        marks.append(pytest.mark.xfail(reason=OPEN_BUGS[name], raises=BugShownError, strict=False))
    if name == "gateway_etag_fails_java_sdk" and "AWS_JAVA_SDK_CLASSPATH" not in os.environ:
        marks.append(pytest.mark.skip(reason="it needs a JDK and AWS_JAVA_SDK_CLASSPATH"))
    if name in KNOWN_BUGS["needs_idle_machine"]:
        marks.append(pytest.mark.needs_idle_machine)
    elif name in OPEN_BUGS or name in KNOWN_BUGS["regression_tests"]:
        marks.append(pytest.mark.in_ci)
    return pytest.param(name, marks=marks)


def run_script(name, log_path, *options):
    with log_path.open("wb") as log_file:
        process = subprocess.Popen(
            [sys.executable, DIRECTORY / f"{name}.py", *options],
            cwd=REPOSITORY,
            stdin=subprocess.DEVNULL,
            stdout=log_file,
            stderr=log_file,
            start_new_session=True,
            # A background job inherits an ignored SIGINT, and some scripts interrupt a command.
            preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL),  # noqa: PLW1509
        )
    try:
        return process.wait(TIMEOUT_S)
    finally:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)
        process.wait()


@pytest.mark.parametrize("name", map(create_parameter, SCRIPT_NAMES))
def test_product_behaves(name, tmp_path):
    exit_code = run_script(name, tmp_path / "log")
    output = (tmp_path / "log").read_text(errors="replace")
    findings = [line for line in output.splitlines() if line.startswith("FINDING: ")]
    if exit_code == 1 and findings:
        raise BugShownError(findings[-1])
    # A trigger that depends on timing may not occur. A broken set-up also fails each control run.
    if exit_code == 2 and name in OPEN_BUGS:
        for _ in range(MAX_CONTROL_RUN_COUNT):
            if run_script(name, tmp_path / "control_log", "--control") != 2:
                pytest.skip(output[-500:])
    assert exit_code == 0, output


@pytest.mark.in_ci
def test_known_issues_and_open_bugs_match():
    section = (REPOSITORY / "README.md").read_text().split("\n## Known issues")[1].split("\n## ")[0]
    issues = [line[2:].removeprefix("**") for line in section.splitlines() if line.startswith("- ")]
    titles = tuple(
        title
        for table_name in ("open", "open_tests", "open_load_targets")
        for title, test_ids in KNOWN_BUGS[table_name].items()
        if test_ids
    )
    assert [issue for issue in issues if not issue.startswith(titles)] == []
    assert [title for title in titles if not any(issue.startswith(title) for issue in issues)] == []


@pytest.mark.in_ci
def test_each_listed_script_exists():
    assert sorted({*OPEN_BUGS, *KNOWN_BUGS["needs_idle_machine"]} - {*SCRIPT_NAMES}) == []


@pytest.mark.in_ci
def test_each_open_test_exists_and_is_expected_to_fail():
    for test_id in itertools.chain(*KNOWN_BUGS["open_tests"].values()):
        path, test_name = test_id.split("::")
        if path.endswith(".py"):  # No empty line separates a function from its decorators.
            pattern = rf"@pytest\.mark\.xfail\((.*\n)+?def {test_name}\("
        else:
            pattern = rf", {test_name}\) {{\n(.+\n)*? +EXPECT_NONFATAL_FAILURE"
        blocks = (REPOSITORY / path).read_text().split("\n\n")
        assert any(re.search(pattern, block) for block in blocks), test_id


@pytest.mark.in_ci
def test_each_open_load_target_is_marked_as_missed():
    scenarios = tomllib.loads((REPOSITORY / "sim/load/scenarios.toml").read_text())
    for target_id in itertools.chain(*KNOWN_BUGS["open_load_targets"].values()):
        scenario_name, target = target_id.split("::")
        assert scenarios[scenario_name][target] == "missed", target_id


@pytest.mark.in_ci
def test_each_fixed_bug_has_a_journal_file():
    journal_names = {path.stem for path in REPOSITORY.glob("journal/bugs/*.md")}
    assert sorted({*SCRIPT_NAMES} - {*OPEN_BUGS} - journal_names) == []
