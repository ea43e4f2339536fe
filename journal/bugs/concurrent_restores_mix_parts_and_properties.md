# Of two concurrent restores into one new table, the winner's parts get the loser's schema

**Found by** the model-run tester review, from a lead of the tester tables.

**How it showed.** In 14 of 40 targets, the parts of the successful restore had the schema of the failed one.

**Cause.** The properties were set in a transaction of their own, whose `already_exists` counted as a success.

**Fix.** Each transaction states the version of the properties that the restore has compared, or their absence, and the first one also sets them. The run stores a digest of the attributes, so a change of `max_shards` does not end it.

**Rejected.** A second comparison after `already_exists` does not suffice: the loser could still set its schema above the parts of a state without properties.

**Test.** `ConcurrentRestoresNeverMixPartsAndProperties`.
