# A repair half undid a rename, and named only one of its namespaces

**Found by** damage seeds 505451 and 72028233, and the model-run `repair` test, on 0.3.0.

**Symptom.** After a discard, the part was in both namespaces or in neither. Only the namespace of the damaged log was listed.

**Cause.** Each namespace was salvaged by itself.

**Fix.** The repair collects the intents and decisions in all states, in the unfolded segments of all logs, and in up to 1,024
stored segments before them. It lists each other namespace of a transaction that may have committed and will not be whole, with
the operation and its names there. Reading the code found a worse case: an intent whose resolution and whose decision's removal
were lost was resolved again, and removed a later part of that name. The salvage now drops an intent if a later part is in its
scope.

**Rejected.** Completing the transaction from the other side is not possible in general: its staged parts may be lost, and an
intact later record may have removed the result, which would bring a merged part back.

**Limit.** This needs the other namespace's segments. [Links](repair_misses_namespace_with_collected_records.md) cover older transactions.
The transaction [stays half applied](repair_leaves_transaction_half_applied.md).

**Cost.** After a loss of records, the repair reads those segments of every log.

**Test.** The first five tests in `tests/repair/lost_records_test.cc`.
