# A discard left a moved part in both namespaces

**Found** as the remainder of [repair_leaves_transaction_half_applied](repair_leaves_transaction_half_applied.md), by the model-run `repair` test.

**How it showed.** A transaction removed a part of one namespace, and bound one in another. The store lost the first one's intent and resolution. After the repair, both parts existed.

**Cause.** No remaining record named the removed part.

**Fix (S108).** One intent of a transaction lists its shares that only remove single names, with a digest of each name and version. It is the first intent that binds a part, or, without one, two of the others.
The repair removes exactly those versions from the salvaged shard (`RepeatLostRemovals`). That is right whatever followed, since the transaction has committed and no version is bound twice.

| Case | Result |
|---|---|
| Another share that binds a part is lost too | The removal is not repeated, since its rows may have gone to that part. |
| A shard with such a share has other losses | The removed parts are copied into `.deed-lost`, since the bound ones may have lost their bytes. |
| The salvage lacks one of the versions | The others are removed, but the transaction counts as divided. A lost record may have bound that version. |
| Other transactions are divided | None is undone, as before. The removed part may have had the rows of a lost binding. |

**Cost.** One SHA-256 and 8 bytes for each removed part of such a share. The list is in one intent, so it does not grow with the number of shards.

**What stays open.** `repair_divides_bindings_in_two_namespaces` is expected to fail. Its lost share has bound a part too, whose manifest and small files were only in the lost records, so nothing can complete it.
An undo would remove an intact, acknowledged part of a healthy table. So either the transaction is divided, or such a part is lost. The repair keeps the part, and lists both namespaces.
In general, not even that choice exists. The healthy table may have merged the part with those of other acknowledged transactions. A repair cannot separate their rows, which are opaque to it, so an undo would remove those transactions too.
A lost drop is not repeated, and neither is a removal whose other intents are collected or were written by an earlier release.

**Tests.** The script, and in `LostShareTest`: `RenameSurvivesTheLossOfAllRecordsOfItsSource`, `RemovalsInTwoNamespacesSurviveTheLossOfEitherShare`, `ALostRemovalLeavesALaterVersionOfItsName` and
`ALostRemovalIsNotRepeatedIfABindingIsLostToo`. The scripts of a lost share again check `.deed-lost`. They also require the direction of the outcome, the bytes of an undone part, and one listed copy for each undo.
