# An import without a restart left forgotten markers unprotected

**Found by** a model's reading of the code.

**How it showed.** A `--restart` bound no part. Another source with merged forms of its parts was imported into the empty table. The repeated first import then bound those parts again.

**Cause.** Only a restart retired the forgotten markers of other sources.

**Fix.** Each import into an empty table retires those whose names its source lacks (S104).

**Cost.** One more listing of the markers. The first source then needs `--if-removed import-once`.

**Tests.** `test_import_into_an_empty_table_retires_forgotten_markers`.
