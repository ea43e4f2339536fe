# An abort answered `refused` for an operation that 0.3.0 had committed

**Found by** the model-run tester `leads`.

**How it showed.** A client whose clock was two hours ahead committed a transaction of two namespaces on 0.3.0. After the upgrade, its abort in the second namespace got 412.

**Cause.** Version 0.3.0 logged no id claims, so an abort searches the lesser namespaces for such a commit. It skipped that search for an id more than an hour later than the first collector round after the upgrade.
But the timestamp of an id is from its caller's clock.

**Fix.** In a pool that a version before 0.4 has created, every plain id is searched, whatever its timestamp. The collector no longer stores that time.

| Option | Verdict |
|---|---|
| Search until `receipt-retention` after the upgrade | Rejected. It misses a clock that is more than that period ahead. |
| Store the greatest id of the pool | Not built. The upgrade would have to load every namespace. |

**Cost, by reasoning.** In such a pool, and in one whose `gc/state` a repair has rebuilt, the abort of a plain id takes one lookup in each namespace that sorts earlier. With very many namespaces it can stay `unresolved`,
although it has taken effect. A repetition of the operation then gives the outcome without a search. Aligned ids need none.

**Tests.** `IdClaimTest.AnAbortDoesNotRefuseSuchACommitWithALaterTimestamp` and `AnAbortInANewPoolSearchesNoOtherNamespace`.
