# A leader of 0.3.0 dropped parts despite `if_owner_prefix`

**Found by** a model-run review of [the fix that added the condition](backup_drops_foreign_part_in_large_update.md).

**How it showed.** During a rolling upgrade, a node of 0.4 forwarded a conditional drop to a leader of 0.3.0, which removed the part of another owner.

**Cause.** The condition was a new field of an existing mutation type, and 0.3.0 ignores unknown fields.

**Fix.** A conditional drop has its own type in the peer protocol. Version 0.3.0 rejects it as unknown, and executes nothing.

**Cost.** Such a drop is `unresolved` until its home has a leader of 0.4. So a backup by 0.4 cannot replace a namespace that 0.3.0 leads in the destination.

**Test.** `OperationEncodingTest.AConditionalDropHasATypeThatOlderLeadersReject`. Its script was deleted with format 4, which fences 0.3.0.
