# `deed fetch` cannot write a long path component, and SIGKILL leaves its hidden directory

**Found by** the model-run check of `journal/independent-check.md`. Both limits stay.

**A component above 255 bytes.** Linux file systems cannot store that name, and `fetch` promises the part's own paths. It fails
with the cause, now with exit code 2, and leaves nothing. `deed cat` reads such a file, and `deed export` now
[escapes it](export_fails_on_long_file_name.md), since it has an index that can map the names.

**The hidden directory.** A killed process cannot remove it, so a later `fetch` would have to. That needs proof that its owner is
dead. A lock on a directory does not reach other hosts on a network file system, and the age of a directory proves nothing for a
paused process. Removing a live one would make that `fetch` succeed without some files, which is worse than the wasted space.
