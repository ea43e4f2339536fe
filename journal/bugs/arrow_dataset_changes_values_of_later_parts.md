# The pyarrow dataset omitted nested fields of later parts, and narrowed their values

**Found by** the model-run tester test-duckdb.

**How it showed.** The double 16777217.25 was returned as 16777218.0, and the integer 5 as `True`.

**Cause.** The fix of [arrow_dataset_omits_later_columns](arrow_dataset_omits_later_columns.md) compared only the names of the columns.

**Fix.** Without `schema`, a scan fails unless the first part's type can hold that of each later part.

**Test.** `DatasetTest.test_wider_type_than_that_of_the_first_part_needs_a_schema`.
