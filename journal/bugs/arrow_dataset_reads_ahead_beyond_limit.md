# The pyarrow dataset read 426 MiB ahead for one row of a wide table

**Found by** the model-run tester duckdb.

**How it showed.** With 300 columns and 10 row groups in each of 1,024 parts, `head(1)` received 426 MiB, and needed 2.2 GiB.

**Cause.** The reader loaded the footers of four groups of 256 parts, whatever their size.

**Fix.** A group has at most 4 MiB of footers, by the size of the first part's. The same call receives 18 MiB, and needs 211 MiB. Opening a dataset takes two more requests. A table whose first footer is far smaller than the others still reads more ahead.

**Test.** `DatasetTest.test_large_footers_are_not_read_far_ahead`.
