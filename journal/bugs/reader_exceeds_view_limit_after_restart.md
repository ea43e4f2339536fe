# A reader exceeds its 10,000 views after a restart (open)

**Found by** a model-run tester, as a lead.

**Symptom.** After a restart, a token without `write` opens views of one table although it has 10,000 of another. Once both are loaded, it can open no more.

**Cause.** `CheckViewLimit` counts the views of the shards that the leader has adopted. A takeover or a move adds up the views of two leaders in the same way. A shard with an open view is never unloaded,
so the token cannot cause this by itself.

**Why a limit for each leader cannot hold.** A token may have 10,000 views on each of two leaders. If one fails, the other must either refuse the takeover, end views before their leases, or exceed the limit.
The first two break promises that protect other callers or running queries. The script is the same case, since the first table has no leader when the further views are opened. Only a limit for the whole pool would avoid it, and that needs a counter that all leaders share.

**Rejected without a build.** Refusing the adoption would let a reader block a table. Loading all tables of the earlier log before a reader's first view would cover only restarts. Refusing renewals above the limit
would end the excess within a lease, but fail the running queries of a reader that had kept to its limit on each leader.
