# The operation of an imported, live part was reported as refused

**Found by** the model-run `review_d` test, on the fix of `known_34_import_skips_changed_content`.

**Symptom.** `deed operation` in the part's namespace gave `unresolved`, and `refused` with `--abort`. 0.3.0 gave `committed`.

**Cause.** Each part is committed with its marker. The markers' namespace `.deed-import` sorted first, and so was the home (S13).

**Fix.** The markers' namespace sorts after the part's: it is `~deed-import`, with the prefix U+10FFFF for a namespace that sorts
after that. Committing the marker separately was rejected, since a kill would leave a part without one. So was a proof by live parts
in any namespace, for which every query without a receipt would load all parts of all shards.

**Cost.** Namespaces whose names do not start with an ASCII character have a second namespace of markers.

**Test.** `test_namespace_of_the_part_is_the_home_of_its_operation` in `tests/e2e/test_import.py`.
