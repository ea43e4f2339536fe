# pyarrow interpreted part names as paths

**Found by** a model-run test of the connectors.

**How it showed.** The part `~` failed with `KeyError` and the user's home directory.

**Cause.** The names were passed to pyarrow as paths, which it expands.

**Fix.** A name that pyarrow could take for a home directory or a URI gets the prefix `./`.

**Test.** `DatasetTest.test_name_of_a_part_is_not_a_path`.
