# What scopes and erasures do not cover

A model-run review of version 0.5.0 listed these limits. Each was examined by reading the code, and the manual states it.

| Limit | Why it stays |
|---|---|
| A reader of zonal logs has write access to the zonal buckets. | It must complete a write of which it reaches only one copy ([zonal-logs.md](zonal-logs.md)), and a session covers a whole bucket. A token or a gateway key has no such access. |
| Scopes do not bind the holders of the bucket's credentials. | They write the store without any node. |
| A prefix scope `events` matches `events-old`. | That is what a prefix means. `read-names` and `write-names` match whole names. |
| A server that the rotation of the peer secret has not reached accepts the old one for up to 90 s. | The command names it, and exits with 1. |
| The audit log covers only `gc-retention`. | It is read from the logs, which an erasure must be able to delete. |
| A running transfer is not slowed. | Its bytes delay the later ones. |
| Wide parts are spooled unencrypted. | The file is unlinked, and only the process's user could open it. |
| Receipts keep part names, and bindings keep namespace names. | A receipt answers the retry of its operation, and a binding fences earlier leaders. |
| A backup keeps erased bytes until its own erasure. | It is another pool. |
| A restore record of 0.4.0 has one part name. | `deed drop .deed-restore --permanent` removes it. |
| An erasure does not wait for disk caches. | It cannot reach the disk of a node that is down. Such a node serves no file before it has read the id of the last erasure. |

Two suspicions concerned the erasure itself:

- A view that keeps only replaced properties did not delay the report of a shard. No trial showed an effect, since the view ends in the step that reads the request. `ShardViews::IsErased` now counts it anyway, and
  `ViewLimitsTest.ErasureEndsAViewThatKeepsOnlyAReplacedSchema` covers the case.
- The report of an erasure omits the objects that only the sweep has found. They are deleted, but counted in `gc.deleted_unrecorded_keys`, apart from the recorded objects. That is unchanged.
