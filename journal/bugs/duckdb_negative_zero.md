# A filter for 0.0 skipped rows with -0.0 in DuckDB

An independent test compared the extension with DuckDB's own tables. With 100 rows of -0.0, `WHERE v = 0` selected and deleted none.

DuckDB's Parquet writer adds a Bloom filter to a column with few distinct values, and that filter hashes the bits of a number. Our own test had -0.0 too, but in
files of one or three rows, which get no filter.

The writer's option applies to a whole file, so tables with a `FLOAT` or `DOUBLE` column now have no Bloom filters. Replacing -0.0 by 0.0 would have kept them, but changes a stored value.
`test_negative_zero_equals_zero` has the case.
