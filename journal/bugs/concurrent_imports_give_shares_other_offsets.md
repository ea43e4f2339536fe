# Concurrent imports of two tables give the shares of one export different offsets

**Open. Found by** the model-run tester `copy_duckdb_fixes`, in the fix of [concurrent_imports_repeat_sequences](concurrent_imports_repeat_sequences.md). The script of this name is an expected failure.

**How it shows.** Two exports with two shares each start within 1.5 s. No sequence repeats, but in 3 of 16 tables the parts of one export changed their order. Before that fix, such imports repeated sequences.

**Cause.** One share has its final offset. The other sees a claim of the second table, which is about to move away, and moves too.

**Not attempted.** A confirmed claim could let the other shares of its export ignore later ones. The second table could still take the range between two shares, unless the claim outlasts all of them, which no share can tell.
