# A restore into a renamed split table binds the sources of a merge beside its output

**Found by** the model-run tester leads.

**How it showed.** The restore succeeded, and the table had the sources of a merge beside its output.

**Cause.** A revision counted as that of a drop if the positions of the first shard were equal.

**Fix.** [8a010d06](restore_misses_merge_of_two_transactions.md) ended this case, and the present check keeps it so. See [restore-proofs.md](../restore-proofs.md).

**Test.** `ARestoreAfterATransferBindsNoPartBesideItsMerge` and `ARevisionIsThatOfADropOnlyInAllShards`.
