# An import beside other parts repeated their sequences

**Found by** the model-run work on [copies_repeat_sequences](copies_repeat_sequences.md), which left this case. It has no script.

**How it showed.** A part of an export kept its sequence, although another part of the namespace had it.

**Cause.** Nothing compared them.

**Fix (S151).** The import compares the export with the namespace first. If a sequence would repeat, it adds one offset to all, which is a multiple of 2^32. Other shares and repetitions read that offset from the parts that are already imported,
so no record stores it. `--overwrite` does not count it as a difference.

**Cost, by reasoning.** Each run on an export lists the whole namespace, and reads all indexes also with `--prefix`. It keeps about 50 bytes for each part meanwhile.

**Later fixes.** The comparison [misjudged merged parts](repeated_import_raises_sequences.md), and missed [those that arrived after it](write_before_restore_repeats_sequence.md).

**Test.** `test_import_beside_other_parts_repeats_no_sequence`.
