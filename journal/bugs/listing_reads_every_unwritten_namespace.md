# A page of namespaces timed out beside many that were never written

**Found by** the model-run tester `core_fixes`.

**How it showed.** 12,000 namespaces each had one removal with `ignore_missing`. After a restart, a page of 10 namespaces failed after 30 s. The [markers of unwritten namespaces](refused_rename_lists_unwritten_namespaces.md) had introduced this.

**Cause.** A listing read the position of every marked namespace until its page was full, and one unanswered read failed it.

**Fix.** A page makes at most 1,000 such reads, for at most 3 s in total. A namespace without an answer is listed, as in 0.5.0, so no written one is hidden. The page takes 3.4 s.

| Option | Verdict |
|---|---|
| Only the limit of 1,000 reads | Failed. The first page after the restart took 14.8 s. |
| A short page | Rejected by reasoning. A client continues after the last name of a page, and an empty one has none. |

**Cost.** Beyond these limits, a listing has namespaces that were never written, and two listings may differ in them.

**Tests.** `NamespaceListingTest.APageChecksAtMostAThousandUnwrittenNamespaces` and `APageDoesNotWaitForManySlowPositionReads`.
