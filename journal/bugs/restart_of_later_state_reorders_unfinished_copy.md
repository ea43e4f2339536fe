# A restart from a later state reorders the parts of an abandoned one

**Open. Found by** the model-run tester `restart_range_fixes`. The script of this name is an expected failure.

**How it shows.** A restore with `restart` is abandoned after it has added an offset, or its source is then renamed. A restart from a later state gives the remaining parts another offset.

**Cause.** `FindEarlierRestart` finds only the runs of the same state, and `FindSequenceOffset` derives no offset from common parts.

**No fix was tried.** A common part is [no proof of the same table](overwriting_import_with_common_part_repeats_sequences.md). For that reason, an import beside an abandoned restart of an exchanged source can also repeat sequences, which has no script.
