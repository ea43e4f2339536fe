# A date condition missed the overwrite of a postdated object after a rename

**Found by** the model-run tester `store_repair_fixes`, as a gap in the fix of [short_store_clock_step_postdates_commits](short_store_clock_step_postdates_commits.md).

**How it showed.** An object was written while the store's clock was 600 s ahead. Its bucket was renamed, and it was overwritten. `If-Modified-Since` with its `Last-Modified` got 304.

**Cause.** The object kept its future time, whereas the postdated ranges stayed in the timeline of the source.

**Fix.** An object that has arrived by a rename or an exchange has the time of that transfer, even if its commit time is later. So a bucket shows only times that its own timeline has.
A rename into an unwritten bucket could also leave no transfer time, and now has one, as the manual already said.

**Cost.** None.

**Test.** The script, which CI runs. It takes the date from the gateway, as a client does.
