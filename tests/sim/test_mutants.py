"""Checks that the mutants still apply. `./run mutants` builds and runs them."""

import re

import pytest
from mutant_list import REPOSITORY, Edit, Mutant, MutantError, apply_edits, read_mutants
from mutant_switches import add_switches, get_mutant_id

MUTANTS = read_mutants()


@pytest.mark.parametrize("mutant", MUTANTS, ids=lambda mutant: mutant.name)
def test_each_edit_matches_exactly_once_in_a_function_body(mutant):
    sources = {edit.file: (REPOSITORY / edit.file).read_text() for edit in mutant.edits}
    for name, text in apply_edits(mutant, sources).items():
        assert text != sources[name]
    assert add_switches([mutant], sources).keys() == sources.keys()


def test_each_rule_has_a_mutant_that_must_be_caught():
    manual = "".join(path.read_text() for path in REPOSITORY.glob("docs/*.md"))
    rules = {int(number) for number in re.findall(r"^- \*\*S(\d+)\*\*", manual, re.MULTILINE)}
    assert {mutant.rule for mutant in MUTANTS if not mutant.is_redundant} == rules
    assert len({get_mutant_id(mutant) for mutant in MUTANTS} - {0}) == len(MUTANTS)


def test_each_mutant_of_the_spin_models_has_a_counterpart():
    models = "".join(path.read_text() for path in REPOSITORY.glob("model/*.pml"))
    counterparts = {flag for mutant in MUTANTS for flag in mutant.models}
    assert counterparts == set(re.findall(r"\bMUTANT_([A-Z0-9_]+)", models))


def test_the_journal_explains_each_mutant_that_the_simulator_need_not_catch():
    journal = (REPOSITORY / "journal/mutation-check.md").read_text()
    names = [mutant.name for mutant in MUTANTS if mutant.is_redundant or mutant.unit_test]
    assert [name for name in names if f"`{name}`" not in journal] == []


@pytest.mark.parametrize("text", ["b();", "a(1, 2); a(1,\n  2);"])
def test_an_edit_with_no_match_or_two_matches_is_an_error(text):
    with pytest.raises(MutantError, match="instead of 1"):
        apply_edits(Mutant("example", 1, [Edit("file.cc", "a(1, 2);", "")]), {"file.cc": text})


EXAMPLE_SOURCE = """namespace a {
class B {
  int F() const { return G("}", '{', 1'000); }  // {
  int value_{2};
};
}
"""


def test_a_switch_selects_between_the_edited_and_the_original_body():
    mutant = Mutant("example", 1, [Edit("file.cc", "1'000", "0")])
    assert add_switches([mutant], {"file.cc": EXAMPLE_SOURCE})["file.cc"].splitlines()[2] == (
        f"  int F() const {{ if (deed_mutant_id == {get_mutant_id(mutant)} /* example */) "
        """{ return G("}", '{', 0); } else { return G("}", '{', 1'000); } }  // {"""
    )


def test_an_edit_outside_a_function_body_is_an_error():
    with pytest.raises(MutantError, match="outside a function body"):
        add_switches(
            [Mutant("example", 1, [Edit("file.cc", "2", "3")])], {"file.cc": EXAMPLE_SOURCE}
        )
