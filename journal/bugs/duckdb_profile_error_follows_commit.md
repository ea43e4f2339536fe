# A DuckDB statement failed after its commit if its profile could not be written

- **Found by:** the model-run tester `final_clients`. It has no script.
- **Symptom:** With a `profiling_output` in a missing directory, an `INSERT` failed with `IO Error`, and its row was stored.
- **Cause:** DuckDB writes the profile after the commit, and throws the error of that write.
- **Fix:** A transaction that changes a pool ends the profile before its commit, so that error now rolls it back.
- **Cost:** The latency in such a profile excludes the commit.
- **Test:** `test_statement_whose_profile_cannot_be_written_commits_nothing`.
