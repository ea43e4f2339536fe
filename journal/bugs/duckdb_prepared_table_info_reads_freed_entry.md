# A prepared `pragma_table_info` read a freed catalog entry

- **Found by:** the model-run tester `final_clients`.
- **Symptom:** `EXECUTE`, ADBC and `executemany` returned errors such as `basic_string::_M_create`, or the process ended with SIGSEGV.
- **Cause:** Four table functions of DuckDB keep a reference to the table's entry, and do not register that read, so DuckDB never bound them again. The entries of a pool end with their transaction.
- **Fix:** A prepared statement whose plan has one of these functions is bound again for each execution. Binding all prepared statements again was rejected, since it would slow those on DuckDB's own tables.
- **Tests:** `test_prepared_statement_reads_the_current_columns` and `test_statement_that_a_client_has_prepared_reads_the_columns`.
