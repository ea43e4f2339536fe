# An insert into many partitions starved

**Found by** the model-run tester `core_fixes`.

**How it showed.** Beside 64 clients that inserted into one partition of two tables, an insert into 16 partitions of four tables took 14 s or stayed unresolved after 30 s. In 0.5.0 it took 14 s too.

**Cause.** A shard refused a lock while any of its keys had a queued operation, and one of the 64 keys nearly always had one.

**Fix.** The [queue of the key locks](inserts_into_several_tables_starve.md), which such a try enters regardless of queued operations. The insert takes 0.5 s.

**Failed attempt.** With an exemption only for tries that have had four conflicts, it took 17.6 s.

**Test.** `KeyQueueTest.AnInsertIntoAllPartitionsDoesNotStarve`.
