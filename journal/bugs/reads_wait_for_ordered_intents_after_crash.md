# After a crash, a partitioned table could not be read until someone wrote to it

**Found by** the model-run tester `histories`, on version 0.5.0.

**How it showed.** Two transactions bound names in one partition. The later one was decided, the earlier one was not, and all servers died. Listings, and reads of the decided name, then timed out.

**Cause.** A reader of the store omits a decided try that must follow an undecided intent (S142), and waited for a leader. No read gave the shard one while its log was open.

**Fix.** The read of one name resolves the try in memory, since it shows no order. For a listing, a node that may write gives the shard a leader, which ends both intents. The timeout of a read-only node names the cause.

**Cost.** Such a listing, also that of `deed ls`, seals the log of a leader that does not answer (`listing_seals_log_behind_undecided_intent`).

**What remains** (`read_only_listing_waits_for_ordered_intents`). A read-only node has no right listing until a leader exists. It cannot tell a dead coordinator from a slow one. With the decided part, its listing would lack a lower sequence that may still be bound. Without that part,
the listing would miss a transaction that other namespaces already show.

So in this state a listing must seal a log, wait for a leader, or answer wrongly, and only the writers can avoid the state. Another design was examined on paper only: a decided try takes effect once all earlier intents of its keys have,
which keeps the decisions concurrent. A reader would then have to follow the chain of earlier intents through all their shards and homes, with a proof at each step, also while the leaders are healthy.

**Failed attempt.** A shard answered a prepare only once the earlier intents of its keys were resolved, so that the tries of a key were decided in their order. Both scripts then passed. But a partition took only one such transaction
for each store write, and nine tests of `tests/node/sequence_order_test.cc` failed. 200 clients committed 240 inserts instead of 2,330, the slowest insert of another test took 16.7 s instead of 0.8 s, and single inserts no longer committed within their timeout of 2 s.
That affects every busy partition of a healthy pool, whereas the seal needs a leader that does not answer, and loses no data. The change was not kept.

**Test.** `OrderedIntentTest` in `tests/node/ordered_intent_test.cc`.
