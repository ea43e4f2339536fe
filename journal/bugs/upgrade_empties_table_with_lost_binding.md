# The upgrade turned a lost binding of 0.2 into an empty table

**Found by** the model-run `review_a` test of 2027-01-08, on commit 77280e1.

**How it showed.** The table's part was `not_found`, the collector bound term 1 again, and `deed repair` listed no loss.

**Cause.** Format 2 has no markers, and the upgrade created them only for the bindings that it listed.

**Fix.** The upgrade also creates a marker for each term in the logs that it seals. The marker names the last such term and
its log (S78), so a binding that was rolled back is noticed too.

**Cost.** The upgrade keeps all names in memory. A term that is only in the segments of a damaged log gives no marker.

**Test.** `test_damaged_pool_is_upgraded_and_repaired` in tests/upgrade.
