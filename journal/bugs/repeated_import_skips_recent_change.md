# A repeated import skips a changed file whose times are unchanged

**Found by** the model-run tester leads.

**How it showed.** The second import exited with 0, and the part kept the old content.

**Cause.** A write through a shared mapping leaves the times as they are while its page is dirty.

**Fix.** The fingerprint of a file that has changed within a minute matches no later one, so later runs compare the content. A file system that never writes pages back, such as tmpfs, still needs `--verify`.

**Cost.** Each later run reads those files.

**Test.** `test_change_through_a_mapping_is_imported`.
