# A backup kept the old name of a renamed table

**Found by** the [independent check](../independent-check.md#the-new-features-of-050), before the release.

**How it showed.** After the rename or the deletion of a table without properties, the recovered pool listed the old name as an empty namespace, and accepted late inserts into it.

**Cause.** A run deleted a namespace only if it had lost its properties. A deleted namespace has none, so both sides looked equal.

**Fix.** If neither side has properties and no part is kept, the plan reads whether the destination is deleted, and whether the source was at its view's revision.
So a run also copies the deletion of a table that no earlier run has seen. It creates a namespace again if a repair of the source has discarded the deletion.

**Cost.** Up to two more reads in each run for a namespace without properties that is empty or wholly new. A field in `View` would save one, but would change the public interface.

**Test.** `tests/reproductions/backup_lists_renamed_table.py`.
