# Commands that kept creating tables kept an erasure from finishing

**Found by** the model that fixed [erase_starves_beside_commands.md](erase_starves_beside_commands.md), by varying its script.

**How it showed.** Beside a `deed publish` into a new table every 5 s, `deed gc erase` failed at its deadline. It never succeeded wrongly.

**Cause.** A request needed two consecutive cuts in which no log had any work left. Each such command leaves a sealed log with a term,
and the adoption of its table withdrew the adopter's report.

**Fix.** The evidence is kept for each shard (S35). A partial report lists the adopted shards that the log has not processed, and all terms of a sealed log count as listed.
A log that opens during a request starts with a report. It stays valid after the seal, if no segment follows the last checkpoint.
A sealed log without a report starts the count of cuts again. One that has only created tables since the previous cut lists nothing.

**Why it is safe.** After two consecutive cuts with only partial or full reports, removed data can remain only in the shards that they list. Such a shard is clean once two consecutive
cuts omit it, by the earlier argument for moves. A shard that is first listed later can have removed data only by a copy. The copy is either listed as a
[pending object](erase_starves_beside_renames.md), or suspends its log's partial reports for the next cut. Both start the argument again. A copy within one log keeps its source listed until
the object has left that log, so a release suspends the reports too.

**Rejected.** Ignoring the sealed logs that registered after the request is wrong. One of them may have adopted a table, or cloned a part, whose objects keep removed data.

**Limits.** By the rule, an erasure still needs a few consecutive rounds in which no shard is released, no writer crashes and no command copies parts into a table that it leads.

**Cost.** Up to 4 KiB in a head, and the sum of those lists in a root, during a request.

**Test.** `ErasureTest.FinishesWhileCommandsCreateTables`. For safety, `FollowsAPartThatCommandsMoveThroughNewTables`, `ErasureSummaryTest` and `ErasureProgressTest`.
