# A listing at a time showed a dropped part

**Symptom.** Seed 2982 failed at commit e5539fe6: the state of a split namespace at a time had a part that an earlier drop had removed (S69).

**Cause.** A drop across shards can now be deferred. The purger stated the time of the drop, but a record that binds the name of a dropped part purged it with its own, later time.

**Fix.** All three planners of a purge use `MarkAsPurge`.
