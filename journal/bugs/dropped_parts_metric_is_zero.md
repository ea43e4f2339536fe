# The namespace gauges omitted the parts that a drop retains

**Found by** the model-run `user` test, on 0.3.0.

**Symptom.** After a drop that could be undone, `deed_namespace_dropped_parts` and `deed_namespace_bytes` were 0.

**Cause.** Retained parts are internal entries of the `PartTable`, which both figures excluded.

**Fix.** Both include them, also in `NamespaceUsage`. A retained part does not name what retains it, so those of views count too.

**Cost.** A status call iterates over the retained parts of the shards that the node leads, without reading them.

**Test.** `test_namespace_gauges_include_the_parts_that_a_drop_retains` in `tests/e2e/test_metrics.py`.
