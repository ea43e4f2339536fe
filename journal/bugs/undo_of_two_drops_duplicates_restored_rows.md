# The undos of two drops bound the same rows

**Found by** random sequences of restores in a [model-run test](../independent-check-of-features.md#the-changes-for-the-release).

**Cause.** The check assumed that two drops share no rows. They do if an earlier state was restored between them.

**Fix.** An undo no longer counts as one if another restore has followed its drop (8bfd306f). So it conflicts with the undo of the later drop.

**Test.** The script of this name.
