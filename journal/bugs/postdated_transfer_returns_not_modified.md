# A transfer during a clock error gave all later objects its future time

**Found by** the model-run tester `store_repair_fixes`. For a rename into an unwritten bucket, it is a regression of [renamed_postdated_object_returns_not_modified](renamed_postdated_object_returns_not_modified.md), which no release has.

**How it showed.** A bucket was renamed or exchanged while the store's clock was 600 s ahead. Each later overwrite kept the same `Last-Modified`, so `If-Modified-Since` got 304.

**Cause.** The time of the transfer was the lower bound for all later objects too.

**Fix.** An object that was written after the transfer has its commit time. The bucket's postdated ranges then cover the date of its predecessor. After a transfer by 0.5.0, no index tells those objects apart, so the bound stays.

**Cost.** None.

**Test.** The script, which CI runs.
