# The pyarrow dataset hung in a forked worker

**Found by** the model-run tester duckdb.

**How it showed.** The scan blocked without an error.

**Cause.** The child had none of the executor's threads, but they still counted as idle.

**Fix.** A child replaces the executor and the caches of each reader.

**Test.** `DatasetTest.test_forked_process_scans_the_dataset_of_its_parent`.
