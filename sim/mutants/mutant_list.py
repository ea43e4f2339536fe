"""Reads the mutants from the TOML files of this directory, and applies their edits.

Each table of a file is one mutant:

  rule               the number of the rule of docs/protocol.md that it breaks
  models             the MUTANT_* flags of the Spin models that it corresponds to, if any
  simulator_options  the options of deed-sim that select the seeds or the scenario that reach it
  unit_test          the ctest name of the test that must fail, if the simulator cannot catch it
  is_redundant       true if it must survive
  edits              tables with a `file`, an `old` text that occurs once, and its `new` text

journal/mutation-check.md gives the reason for each `unit_test` and `is_redundant`.

In `old`, any run of whitespace matches any other, so reformatting does not invalidate an edit.
In `new`, $OLD stands for the matched text. An edit may change only the body of a function, so its
functions share any further state through the global `deed_mutant_state<TYPE>`.
"""

import re
import tomllib
from collections.abc import Mapping
from dataclasses import dataclass
from pathlib import Path

MUTANT_DIRECTORY = Path(__file__).resolve().parent
REPOSITORY = MUTANT_DIRECTORY.parents[1]


class MutantError(Exception):
    """A mutant cannot be applied, built or run. This never counts as a catch."""


@dataclass(frozen=True)
class Edit:
    file: str
    old: str
    new: str


@dataclass(frozen=True)
class Mutant:
    name: str
    rule: int
    edits: list[Edit]
    models: tuple[str, ...] = ()
    simulator_options: str = ""
    unit_test: str = ""
    is_redundant: bool = False


def read_mutants() -> list[Mutant]:
    """Returns all mutants in the order of their rules."""
    mutants = []
    for path in sorted(MUTANT_DIRECTORY.glob("*.toml")):
        for name, fields in tomllib.loads(path.read_text()).items():
            edits = [Edit(**edit) for edit in fields.pop("edits")]
            models = tuple(fields.pop("models", ()))
            mutants.append(Mutant(name=name, edits=edits, models=models, **fields))
    return sorted(mutants, key=lambda mutant: mutant.rule)


def apply_edits(mutant: Mutant, sources: Mapping[str, str]) -> dict[str, str]:
    """Returns the new text of each file that `mutant` changes. `sources` maps paths to texts."""
    patched_files: dict[str, str] = {}
    for edit in mutant.edits:
        text = patched_files.get(edit.file, sources.get(edit.file, ""))
        matches = list(re.finditer(r"\s+".join(map(re.escape, edit.old.split())), text))
        if len(matches) != 1:
            raise MutantError(
                f"{edit.file} has {len(matches)} matches, instead of 1, for this text of the "
                f"mutant {mutant.name} in sim/mutants/: {edit.old}"
            )
        new_text = edit.new.replace("$OLD", matches[0][0])
        patched_files[edit.file] = text[: matches[0].start()] + new_text + text[matches[0].end() :]
    return patched_files
