"""The findings in concatenated sources name the original file and line."""

import json
import shutil

import pytest
from run_clang_tidy import check_target, find_unity_targets

pytestmark = pytest.mark.skipif(not shutil.which("clang-tidy-19"), reason="needs ./run install")

FIRST_SOURCE = """#include <cstddef>
namespace {
constexpr size_t kLimit = 1;
}
size_t GetLimit() { return kLimit; }
"""


def check_sources(directory, second_source):
    """Checks two sources that are in different batches of one target."""
    (directory / "Unity").mkdir()
    sources = {directory / "first.cc": FIRST_SOURCE, directory / "second.cc": second_source}
    entries = []
    for source, text in sources.items():
        source.write_text(text)
        batch = directory / "Unity" / f"{source.stem}.cxx"
        batch.write_text(f'#include "{source}"\n')
        entries.append({"file": str(batch), "command": f"clang++ -Wall -Werror -o a.o -c {batch}"})
    (directory / "compile_commands.json").write_text(json.dumps(entries))
    [target] = find_unity_targets(directory, set(sources))
    return check_target(target)


def test_accepts_the_same_include_in_two_sources(tmp_path):
    assert check_sources(tmp_path, "#include <cstddef>\n") == ""


@pytest.mark.parametrize(
    ("second_line", "expected_finding"),
    [
        ("int get_value();", "readability-identifier-naming"),
        ("#include <cstddef>", "readability-duplicate-include"),
        ("namespace unused = std;", "misc-unused-alias-decls"),
        ("constexpr int kUnused = 1;", "unused-const-variable"),
        ("namespace { constexpr size_t kLimit = 2; }", "redefinition of 'kLimit'"),
    ],
)
def test_reports_the_original_location(tmp_path, second_line, expected_finding):
    finding = check_sources(tmp_path, f"#include <cstddef>\n{second_line}\n").splitlines()[0]
    assert finding.startswith(f"{tmp_path}/second.cc:2:")
    assert expected_finding in finding
