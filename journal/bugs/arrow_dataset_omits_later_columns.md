# The pyarrow dataset omitted the columns of later parts

**Found by** a model-run test of the connectors.

**How it showed.** A column that only later parts had was absent from `to_table()`, without an error.

**Cause.** The default schema is that of the first part, and pyarrow ignores further columns.

**Fix.** Without `schema`, a scan fails at such a part, and names the column. Uniting all schemas was rejected, since opening a dataset would then read every footer.

**Test.** `DatasetTest.test_column_that_the_first_part_lacks_needs_a_schema`.
