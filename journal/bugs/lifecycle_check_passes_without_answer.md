# The check of the lifecycle rules passed without an answer

**Found by** a model-run review of the manual of 0.5.0.

**Symptom.** After three server errors, or 2 s without a reply, a writer started with a warning on a bucket whose rules might delete the pool. A rule that requires a tag was not reported at all.

**Cause.** The query was treated as optional, except for a denial.

**Fix.** It is repeated until the timeout of the start, which then fails unless `accept-unreadable-lifecycle` is set. A rule that requires a tag and covers the pool is a warning. It is no refusal,
since it matches no object unless another program tags it, and such a program could delete the object as well.

A running node that is denied the query still only logs that. Stopping it would keep no rule from deleting objects, and would turn a change of permissions into an outage.
The checks of races, body sizes and `Range` stay in `deed probe`. The last two defects cause errors and no loss, and a race is a [sample](known_4_store_turns_unsafe.md).

**Cost.** A store that always answers the query with a 5xx other than 501 needs that setting.

**Tests.** `NoWriterStartsWhileTheQueryOfLifecycleRulesFails` in `tests/library/pool_setup_test.cc`, and `ReportsOnlyLifecycleRulesThatHarmThePool`.
