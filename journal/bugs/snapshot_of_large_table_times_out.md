# The snapshot of a large table stayed unresolved

This is the first form of [the rename's script](rename_of_large_table_times_out.md), which was replaced when `rename_namespace` was added. It is restored, so that a snapshot of 600,000 parts
has a test again. It passes with 0.6.0.

**Test.** `tests/reproductions/snapshot_of_large_table_times_out.py`.
