"""Tests of the layering lint, on small generated repositories."""

import pytest
from check_layers import check_repository


def check_file(root, path, text):
    layers = "src/base src/net src/format src/attempt src/log src/server emulator"
    (root / "CMakeLists.txt").write_text(f"foreach(directory\n  {layers})\n")
    (root / path).parent.mkdir(parents=True)
    (root / path).write_text(text)
    return check_repository(root)


@pytest.mark.parametrize(
    ("path", "line", "expected_text"),
    [
        ("src/base/a.h", '#include "log/writer.h"', "higher layer src/log"),
        ("src/server/tar/a.cc", '#include "emulator/model/a.h"', "higher layer emulator"),
        ("src/log/a.cc", '#include "../server/a.h"', "relative to src/"),
        ("src/log/a.cc", '#include "tests/log/a.h"', "test header"),
        ("include/deed/a.h", "#include <absl/strings/cord.h>", "public header"),
        ("src/log/a.cc", "#include <boost/asio/post.hpp>", "protocol code includes"),
        ("src/log/a.cc", '#include "net/http_client.h"', "protocol code includes"),
        ("src/log/a.cc", "auto start = std::chrono::steady_clock::now();", "real clock"),
        ("src/log/a.cc", "auto start = std::time(nullptr);", "real clock"),
        ("src/log/a.cc", "std::jthread worker;", "thread"),
        ("src/log/a.cc", "std::random_device device;", "randomness"),
        ("src/log/a.cc", "if (quote == '\"' && rand() > 1'000) {", "randomness"),
        ("src/log/a.cc", "EventLoop& loop;", "real I/O"),
        ("src/log/a.cc", "co_await store_.Put({}, deadline);", "only src/attempt"),
        ("src/server/a.cc", "if (trailer.format_version < 5) {", "compares format versions"),
        ("src/log/a.cc", "return 5 <= stored->format_version();", "compares format versions"),
        ("src/log/a.cc", "return version ==\n kFormatVersion;", "compares format versions"),
        ("src/log/a.cc", "return pool_version_ != 0;", "compares format versions"),
        ("src/log/a.cc", "switch (guard.process_version()) {", "compares format versions"),
    ],
)
def test_reports_violation(tmp_path, path, line, expected_text):
    errors = check_file(tmp_path, path, f"/* A comment\nof two lines. */\n{line}\n")
    assert len(errors) == 1
    assert errors[0].startswith(f"{path}:3: ")
    assert expected_text in errors[0]


@pytest.mark.parametrize(
    ("path", "line"),
    [
        ("src/log/a.cc", '#include "net/url.h"'),
        ("src/log/a.cc", '#include "deed/status.h"'),
        ("src/log/a.cc", 'Log("std::thread");  // Not an EventLoop.'),
        ("src/log/a.cc", "runtime.FillRandom(record.random());"),
        ("src/attempt/a.cc", "co_await store_.Put({}, deadline);"),
        ("src/server/a.cc", "std::thread worker;"),
        ("src/log/a.cc", "if (HasFeature(head->format_version, Feature::kFenceObject)) {"),
        ("src/log/a.cc", "if (part.version() == if_version) {"),
        ("src/format/features.h", "return version <= kFormatVersion;"),
    ],
)
def test_accepts_allowed_code(tmp_path, path, line):
    assert check_file(tmp_path, path, line) == []


def test_reports_directory_without_layer(tmp_path):
    assert "no layer" in check_file(tmp_path, "src/unlisted/a.h", "")[0]


def test_reports_two_types_with_one_name(tmp_path):
    assert check_file(tmp_path, "src/base/a.h", "namespace deed {\nstruct Share {\n") == []
    assert check_file(tmp_path, "src/log/a.h", "namespace deed::sim {\nstruct Share {\n") == []
    assert check_file(tmp_path, "src/net/a.h", "namespace deed {\nclass Share {\n") == [
        "src/net/a.h: defines deed::Share, which src/base/a.h defines too"
    ]
