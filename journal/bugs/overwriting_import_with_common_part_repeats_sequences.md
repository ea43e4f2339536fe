# An overwriting import takes two tables with a common part for one

**Open. Found by** the model-run tester `restart_range_fixes`. The script of this name is an expected failure.

**How it shows.** A table is exported and imported. An exchange gives its name to another table, which also begins with a part `schema`. The import of its export with `--overwrite` repeats the sequences of the first table's other parts.

**Cause.** [The second import of a live table](second_import_of_live_table_is_refused.md) ignores the parts that its source may have merged, and takes a common name and sequence as proof of the same table. The bug came with that fix, which replaced a silent reordering in the documented move of a table.

**Attempts.** Requiring a common part [fixed the other cases](overwriting_import_of_exchanged_table_repeats_sequences.md). An export has no identity of its table, and its versions cannot tell a merge from an exchange, since both separate a part's index from its sequence. Refusing all such imports would break that move.
