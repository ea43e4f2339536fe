# After the upgrade, the undo of a drop of 0.5.0 binds the sources of a merge beside its output

**Found by** the model-run tester test-operator.

**How it showed.** The restore succeeded, and the table had the sources of a merge beside its output.

**Cause.** The view of a drop had a flag `binds_names`, whose absence in an older view counted as a proof.

**Fix.** The flag is now `binds_no_name`, so an older view proves nothing.

**Cost.** A drop from before the upgrade is undone beside newer parts only with `restart`.

**Test.** `test_earlier_merge_is_not_undone_beside_its_output`.
