# A read-only node could not list a busy table that receives renames

**Found by** the model-run `shards` test of 2027-01-08, on commit 6958471.

**How it showed.** `deed ls` ended with `unavailable` after 30 s.

**Cause.** After it had met one intent, the listing needed an unchanged position over three reads. Its fallback, a published cut,
existed only for split namespaces.

**Fix.** Any proven read of a sole shard without intents ends the search. A sole shard that has locks publishes cuts too.

**Rejected.** Applying S42 to the intents of one read is no instant: a transaction that is decided after that read would be listed
without the publishes that precede its decision.

**Cost.** The writes to such a table pause for one cut every 15 s.

**Test.** `UnsplitStarvationTest.ReadOnlyNodeListsATableThatAlwaysHasIntents`. The reproduction is
`tests/reproductions/read_only_listing_never_ends.py`.
