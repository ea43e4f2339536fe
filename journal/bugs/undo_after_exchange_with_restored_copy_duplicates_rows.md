# An undo bound parts beside their merge after an exchange with a restored copy

**Found by** a [model-run test](../independent-check-of-features.md#the-changes-for-the-release) of 8bfd306f.

**Cause.** After a transfer, an undo ignored the restores from its table into other names if they had preceded that transfer. But an exchange can give such a copy the name of the table.

**Fix.** It counts every restore from its source into another name (73afa047). Of about 1,600 random sequences with such exchanges, 18 duplicated rows before the fix. None of 1,136 did after it.

**Test.** The script of this name.
