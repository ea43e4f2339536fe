# A discard leaves a transaction across namespaces half applied (open)

**Found by** damage seeds 505451 and 72028233, and the model-run `repair` test, on 0.3.0.

**How it shows.** A transaction removes a part of one namespace, and puts a new part into another. The store loses the second one's records.
After `deed repair --discard-lost`, neither part exists. The repair lists both namespaces.

**Cause.** Each shard stores only its own share of a transaction.

**Why no complete fix exists.** The repair would have to redo the lost share, or undo the intact one.

- The manifest and the small files of the new part were only in the lost records, so nothing can redo that share.
- The removed part is deleted after the retention period, and damage can be found later than that. Then nothing can undo the other share.
- Where the bytes do remain, as after a recent rename, neither is known to be right. A lost record may have merged the renamed part into another one that survives,
  so binding it again can duplicate rows. An undo would change a healthy namespace, whose later transactions may depend on the removal.

Storing each share in all shards would only make this take one more lost object, at the price of writing every payload several times.

**Test.** The script, and `LostRecordsTest.KnownBugDiscardLeavesARenamedPartInNeitherNamespace`. Both are expected to fail.
