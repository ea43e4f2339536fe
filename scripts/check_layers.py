"""Checks that layers depend one way, that protocol code uses only injected interfaces, and that
only the feature table compares format versions."""

import re
import sys
from collections.abc import Iterator
from pathlib import Path

PUBLIC_LAYER = "include/deed"
PROTOCOL_LAYERS = {
    f"src/{name}"
    for name in (
        *("attempt", "zonal", "catalog", "log", "pool", "data", "gc", "replica", "peer", "leader"),
        *("placement", "sharding", "routing", "repack", "unload", "node", "fsck", "repair"),
        *("flow", "feed", "service", "copy", "migration", "backup"),
    )
}

# The simulator cannot control or replay what these patterns match.
FORBIDDEN_IN_PROTOCOL_CODE = {
    "a real clock; use Runtime::GetTime or GetWallTimeMs": (
        r"\w*[cC]lock::now\b|\babsl::(Now|GetCurrentTimeNanos|SleepFor)\b"
        r"|\b(clock_gettime|gettimeofday|nanosleep|usleep)\b"
        r"|(?<![\w.>])(time\((nullptr|NULL|0|&)|sleep\()"
    ),
    "a thread; use Tasks or RunOnWorker": (
        r"\bstd::(j?thread|this_thread|async|\w*mutex|condition_variable)\b"
        r"|\b(pthread_\w+|absl::Mutex)\b"
    ),
    "unseeded randomness; use Runtime::FillRandom": (
        r"\b(random_device|RAND_\w*bytes|getrandom|getentropy|\w*BitGen)\b"
        r"|(?<![\w.>])(s?rand|random|[dlm]rand48)\("
    ),
    "real I/O; use Runtime, ObjectStore or PeerTransport": r"\b(asio|beast|EventLoop)\b",
}
FORBIDDEN_PROTOCOL_INCLUDE = re.compile(
    r"boost/(asio|beast).*|runtime/event_loop\.h|store/(s3_.*|store_config\.h)|net/(?!url\.h).*"
)
DIRECT_WRITE = re.compile(r"\bPutRequest\b|store\w*(\(\))?(\.|->)Put\(")
FEATURE_TABLE = "src/format/features.h"
FORMAT_VERSION = r"\b(?:kFormatVersion|(?:\w+_)?(?:format|process|pool|own)_version_?)\b(?:\(\))?"
# The spaces, which clang-format writes, distinguish an operator from a template's brackets.
COMPARISON = r"\s(?:[=!]=|[<>]=?|<=>)\s+"
MEMBER_ACCESS = r"(?:\w+(?:\(\))?(?:\.|->))*"
VERSION_COMPARISON = re.compile(
    rf"{FORMAT_VERSION}(?: [-+] \d+)?{COMPARISON}|{COMPARISON}{MEMBER_ACCESS}{FORMAT_VERSION}"
    rf"|\b(?:switch |cmp_\w+)\({MEMBER_ACCESS}{FORMAT_VERSION}"
)
INCLUDE = re.compile(r'\s*#\s*include\s*[<"]([^>"]+)[>"]')
NAMESPACE = re.compile(r"^namespace ([\w:]+) \{", re.MULTILINE)
TYPE_DEFINITION = re.compile(r"^(?:struct|class|enum class) (\w+) (?:final )?[:{]", re.MULTILINE)
COMMENT_OR_LITERAL = re.compile(
    r"""//[^\n]*|/\*.*?\*/|"(\\.|[^"\\\n])*"|'(\\.|[^'\\\n])'""", re.DOTALL
)


def read_layers(root: Path) -> list[str]:
    """Returns the directories of the layers, lowest first, as CMakeLists.txt lists them."""
    text = (root / "CMakeLists.txt").read_text()
    lists = re.findall(r"^ *foreach\(directory\s([^)]*)\)", text, re.MULTILINE)
    if not lists:
        raise SystemExit("CMakeLists.txt has no foreach(directory ...) that lists the layers")
    return [PUBLIC_LAYER, *" ".join(lists).split()]


def find_layer(path: str, layers: list[str]) -> str | None:
    enclosing_layers = [layer for layer in layers if path.startswith(f"{layer}/")]
    return max(enclosing_layers, key=len) if enclosing_layers else None


def check_include(header: str, layer: str, layers: list[str]) -> Iterator[str]:
    if ".." in Path(header).parts:
        yield f"includes {header}; use a path relative to src/ or the root"
    for include_directory in ("include/", "src/", ""):
        included_layer = find_layer(include_directory + header, layers)
        if included_layer and layers.index(included_layer) > layers.index(layer):
            yield f"includes {header} from the higher layer {included_layer}"
    if header.startswith("tests/"):
        yield f"includes the test header {header}"
    if layer == PUBLIC_LAYER and "/" in header and not header.startswith("deed/"):
        yield f"includes {header}; a public header may include only deed/ and standard headers"
    if layer in PROTOCOL_LAYERS and FORBIDDEN_PROTOCOL_INCLUDE.fullmatch(header):
        yield f"protocol code includes {header}; use Runtime, ObjectStore or PeerTransport"


def check_protocol_line(code: str, layer: str) -> Iterator[str]:
    for description, pattern in FORBIDDEN_IN_PROTOCOL_CODE.items():
        if match := re.search(pattern, code):
            yield f"protocol code uses {match[0]}, which is {description}"
    if layer != "src/attempt" and DIRECT_WRITE.search(code):
        yield "writes to the store directly; only src/attempt proves the authorship of a write"


def strip_comments_and_literals(text: str) -> str:
    return COMMENT_OR_LITERAL.sub(lambda match: "\n" * match[0].count("\n"), text)


def check_version_comparisons(text: str, path: str) -> Iterator[str]:
    code = strip_comments_and_literals(text)
    for match in VERSION_COMPARISON.finditer(code) if path != FEATURE_TABLE else ():
        line_number = code.count("\n", 0, match.start()) + 1
        yield f"{path}:{line_number}: compares format versions; use {FEATURE_TABLE}"


def check_source(text: str, layer: str, layers: list[str]) -> Iterator[tuple[int, str]]:
    """Yields the line number and the description of each violation."""
    code = strip_comments_and_literals(text)
    lines = zip(text.split("\n"), code.split("\n"), strict=True)
    for line_number, (line, code_line) in enumerate(lines, start=1):
        if include := INCLUDE.match(line):
            yield from ((line_number, error) for error in check_include(include[1], layer, layers))
        elif layer in PROTOCOL_LAYERS:
            yield from ((line_number, error) for error in check_protocol_line(code_line, layer))


def check_type_names(text: str, path: str, paths_by_type: dict[str, str]) -> Iterator[str]:
    """The linker silently merges the inline functions of two types that have the same name."""
    namespace = NAMESPACE.search(text)
    for match in TYPE_DEFINITION.finditer(text):
        name = f"{namespace[1] if namespace else ''}::{match[1]}"
        if (first_path := paths_by_type.setdefault(name, path)) != path:
            yield f"{path}: defines {name}, which {first_path} defines too"


def check_repository(root: Path) -> list[str]:
    layers = read_layers(root)
    errors: list[str] = []
    paths_by_type: dict[str, str] = {}
    for top_directory in sorted({layer.split("/")[0] for layer in layers}):
        for path in sorted((root / top_directory).rglob("*")):
            if path.suffix not in (".h", ".cc"):
                continue
            relative_path = str(path.relative_to(root))
            layer = find_layer(relative_path, layers)
            if layer is None:
                errors.append(f"{relative_path}: is in no layer that CMakeLists.txt lists")
                continue
            text = path.read_text(encoding="utf-8")
            if path.suffix == ".h":
                errors += check_type_names(text, relative_path, paths_by_type)
            errors += check_version_comparisons(text, relative_path)
            for line_number, error in check_source(text, layer, layers):
                errors.append(f"{relative_path}:{line_number}: {error}")
    return errors


if __name__ == "__main__":
    sys.exit("\n".join(check_repository(Path(__file__).resolve().parents[1])) or None)
