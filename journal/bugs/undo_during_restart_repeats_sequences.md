# An undo or a snapshot at the start of a restart repeated its sequences

**Found by** the model-run tester `final_core`. Version 0.5.0 has it too.

**How it showed.** A plain undo committed between a restart's comparison of sequences and its first transaction. The table then had each sequence twice. A snapshot or a plain restore into the empty target had the same effect.

**Cause.** The restart compared again only after another restart or an import, and its transaction did not exclude other copies.

**Fix (S151).** The first transaction of a restart without an offset requires the unfinished plain runs of other states, unless both copy the target's own states. If the target was empty, it is refused after a new entry in the restore history, with any offset. The restart then compares again.

**Cost.** That transaction can be refused for as long as such a plain restore keeps committing in the target.

**Limit.** In a target with parts, a restart that has an offset does not compare again. Its sequences are at least 2^32 above those that the target had.

**Tests.** The script, and in `RestoredSequenceTest`: `AnUndoOrASnapshotAtTheStartOfARestartRepeatsNoSequence` and `ASnapshotAtTheStartOfARestartWithAnOffsetRepeatsNoSequence`.
