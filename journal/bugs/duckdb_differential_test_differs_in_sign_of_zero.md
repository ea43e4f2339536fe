# The differential test of DuckDB differed in the sign of a zero

- **Found by:** model-run sweeps of `test_generated_statements_match_duckdb`, in about 1 of 200 seeds, such as 800118.
- **Symptom:** 41 rows of the table `u` differed after the `COMMIT` of a transaction that had changed only the table `t`.
- **Cause:** A defect of the reference. That commit started an automatic checkpoint of DuckDB's in-memory database. A checkpoint stores a segment whose minimum equals its maximum as a constant, and 0.0 equals -0.0. Without the extension, a table with one 0.0 and 99 times -0.0 has no negative zero after `CHECKPOINT`.
- **Fix:** The reference has a `checkpoint_threshold` that it never reaches. The statements and the comparison are unchanged, so a changed sign in a pool still fails the test.
- **Test:** `test_only_duckdb_changes_the_sign_of_zero_in_a_checkpoint` shows both sides, and seed 800118 passes.

## The timeout of seed 710623

That seed is slow, and does not hang. Its table has 245,762 rows with a `UHUGEINT`. DuckDB 1.4.3 converts a large value of that type to text in 104 µs, against 0.5 µs for a `HUGEINT`, measured without the extension.
The test converts each row to text on both sides, so one summary of the table took 17 s on the pool and 34 s on the reference. A pool stores that type as text, so an `INSERT` pays that conversion twice for each value: once to check it, and once to store it.
