# A restore after the rename of its table duplicated rows

Found by an independent tester. Test: `ARestoreAfterATransferBindsNoPartBesideItsMerge`.

After a drop of `a/`, a merge in `b/` and a rename, `deed restore OLD --before ID --to NEW --keep-existing` bound the sources of the merge beside its output.
The check for successors ran only if the target was the source. After a rename back, it also took the rename for a drop of all names.

The check now reads whether the source has had a transfer since the state, which the lower bound of its indexes shows (S153). If so, an absent part comes back only if the target has
no part that the state lacks, or the state is the view of a drop that covers the prefix.

Rejected: following the feeds of both namespaces. The feed omits a transfer of runs, so large tables would need the strict check anyway.
