# Restores, backups and imports numbered their parts by name

**Cause.** They bind parts in name order, and a sequence was the index of the new version.

**Fix.** Each passes the source's sequence in its `put` or `clone` (S151). An export's index has it, and so does a stored switch of a backup. An export of 0.4 has none, so its import still numbers by name.
Binding in the order of the sequences would need no field, but the progress of a restore and the shares of an import are ranges of names, and an import commits concurrently.

**Tests.** `tests/e2e/test_copied_sequences.py`, whose four cases fail with the programs before the fix.
