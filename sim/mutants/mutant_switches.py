"""Combines mutants in one source text, so that one build contains all of them.

Each function that a mutant edits gets a second copy of its body, with the edits:

  void F() { if (deed_mutant_id == 123) { EDITED BODY } else { ORIGINAL BODY } }
"""

import re
import zlib
from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence

from mutant_list import Mutant, MutantError, apply_edits

ID_VARIABLE = "DEED_MUTANT_ID"
# Precedes all sources.
PRELUDE = f"""#include <cstdlib>
inline const long deed_mutant_id = std::atol(std::getenv("{ID_VARIABLE}") ?: "0");
template <typename T> inline T& deed_mutant_state = *new T;
"""
COMMENT_OR_LITERAL = re.compile(
    r"""//[^\n]*|/\*.*?\*/|R"\(.*?\)"|"(?:\\.|[^"\\\n])*"|(?<!\w)'(?:\\.|[^'\\\n])+'""", re.DOTALL
)
SCOPE_DECLARATION = re.compile(r"^ *(namespace|class|struct)\b", re.MULTILINE)


def get_mutant_id(mutant: Mutant) -> int:
    """Depends only on the name, so that a new mutant changes no other object."""
    return zlib.crc32(mutant.name.encode())


def find_function_bodies(text: str) -> Iterator[slice]:
    """Yields the outermost functions' bodies. clang-format puts a space before their braces."""
    code = COMMENT_OR_LITERAL.sub(lambda match: "_" * len(match[0]), text)
    declaration_start = body_start = depth = 0
    for token in re.finditer(r"[{};]", code):
        if depth == 0:
            declaration = code[declaration_start : token.start()]
            declaration_start = token.end()
            if token[0] == "{" and not SCOPE_DECLARATION.search(declaration):
                depth = 1
                is_function = re.search(r"(\)|&|const|override|noexcept) $|^ $", declaration)
                body_start = token.start() if is_function else 0
        elif token[0] != ";":
            depth += 1 if token[0] == "{" else -1
            declaration_start = token.end()
            if depth == 0 and body_start:
                yield slice(body_start, token.end())


def split_source(text: str) -> list[str]:
    """Returns the pieces of `text`. Those with odd indexes are the functions' bodies."""
    bounds = [bound for body in find_function_bodies(text) for bound in (body.start, body.stop)]
    return [text[start:end] for start, end in zip([0, *bounds], [*bounds, len(text)], strict=True)]


def add_switches(mutants: Sequence[Mutant], sources: Mapping[str, str]) -> dict[str, str]:
    """Returns the new text of each file that one of `mutants` edits."""
    pieces_by_file: dict[str, list[str]] = {}
    branches: dict[tuple[str, int], str] = defaultdict(str)
    for mutant in mutants:
        for name, text in apply_edits(mutant, sources).items():
            if name not in pieces_by_file:
                pieces_by_file[name] = split_source(sources[name])
            pieces, edited_pieces = pieces_by_file[name], split_source(text)
            if edited_pieces[::2] != pieces[::2]:
                raise MutantError(f"the mutant {mutant.name} edits {name} outside a function body")
            for index, body in enumerate(edited_pieces):
                if body != pieces[index]:
                    condition = f"deed_mutant_id == {get_mutant_id(mutant)}"
                    branches[name, index] += f"if ({condition} /* {mutant.name} */) {body} else "
    for (name, index), text in branches.items():
        pieces_by_file[name][index] = f"{{ {text}{pieces_by_file[name][index]} }}"
    return {name: "".join(pieces) for name, pieces in pieces_by_file.items()}
