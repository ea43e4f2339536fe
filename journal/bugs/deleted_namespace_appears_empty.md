# A deleted namespace appeared as an empty one

**How it showed.** A snapshot of a deleted namespace committed an empty table, the gateway's `HeadBucket` returned 200, and `deed du` listed the name.

**Cause.** A deletion is a version of the properties, and keeps the binding (S144). These calls did not check that version.

**Fix.** `deed du` and `HeadBucket` do since e346acb9. Since c69872ba, a snapshot is refused with `not_found`, whether the source has the same leader or another.

**Tests.** `PropertyTest.ASnapshotOfADeletedNamespaceIsRefused`, and `tests/reproductions/deleted_namespace_appears_empty.py`.
