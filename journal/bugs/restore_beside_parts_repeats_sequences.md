# A restore beside other parts repeats their sequences

**Found by** the model-run tester tables.

**How it showed.** After a restore with `keep_existing` from another table, two parts of one shard key had the same sequence.

**Cause.** A restore keeps the sequences of its source, and that one needed no proof.

**Fix.** It is refused beside other parts, unless it has `restart`. With that flag, the sequences may still repeat, as for a `clone` that states one. See [restore-proofs.md](../restore-proofs.md).

**Test.** `APartIsNotRestoredBesideItsMergeInAnotherTable`.
