# An overwriting import repeated sequences after an exchange of its source

**Found by** a model-run tester of the fixes of imports and restarts. It was a regression of bcdb998a.

**How it showed.** The later export was of another table, and `--overwrite` bound its parts beside others of equal sequences.

**Cause.** The pool id and the name counted as proof that the source had replaced the stored parts.

**Fix.** Each export needs a part in common with the target for that (S151).

**Cost.** If the source has merged all imported parts, they must be removed before the second import.

**Tests.** The script.
