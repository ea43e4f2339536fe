# `deed fetch` left its hidden directory after SIGKILL, and cannot write a long path component

**Found by** the model-run check of `journal/independent-check.md`.

## The hidden directory

**How it showed.** Each killed `fetch` left a `.deed-incomplete-*` with its partial files for good. So did Python's `fetch`.

**Cause.** A killed process cannot remove it, and a later one had no proof that its owner was dead. The age of a directory proves nothing for a paused process.

**Fix.** The writer holds a `flock` on a file in that directory, and each `fetch` removes the user's directories beside its own whose lock is free. This was first rejected,
because a lock may not reach other hosts of a network file system, and a `fetch` whose directory is removed would succeed without some files. Now the remover
renames the directory first, and the writer checks before its own rename that its lock file still exists. So that case is an error, and no wrong result.

**Cost.** Each `fetch` lists the parent of its output directory: in Python, 6 ms with 10,000 entries and 62 ms with 100,000 (one run each). So the total is quadratic in the number of sibling outputs. The directories of 0.3.0, and those on a file system without locks, have no lock file and stay.

**Test.** `test_fetch_removes_only_the_directory_of_a_dead_process` and `test_fetch_fails_if_its_directory_is_removed` in `tests/e2e/test_fetch_output.py`.

## A component above 255 bytes

This stays. Linux file systems cannot store that name, and `fetch` promises the part's own paths, so a shortened name would be a wrong result that looks complete. Refusing such
paths at a publish would not help the stored parts, and would refuse objects that an import from S3 must accept. The command fails with the cause and exit code 2, and leaves nothing.
`deed cat` reads such a file, and `deed export` [escapes it](export_fails_on_long_file_name.md), since it has an index that can map the names.
`tests/reproductions/known_39_fetch_limits.py` shows it.
