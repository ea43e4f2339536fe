# The pyarrow dataset rounded the decimals of later parts

**Found by** the model-run tester `connectors`.

**Symptom.** After a column had changed from FLOAT to DECIMAL, a scan returned 16777217.25 as 16777218.0.

**Cause.** The check of a later part trusted `unify_schemas`, which unifies a decimal with any float. That cast is unchecked, unlike those of integers.

**Fix.** `_rounds_decimals` refuses that pair at any depth, so the scan fails and asks for `schema`.

**Tests.** `test_decimal_after_a_float_needs_a_schema` in `tests/engines/dataset_checks.py`.
