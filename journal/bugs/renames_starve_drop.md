# Renames starved a drop and a snapshot

**Found by** the model-run `shards` test of 2027-01-08, on commit 6958471.

**How it showed.** Under 100 renames a second into an unsplit table, both got 504 after 30 s.

**Cause.** An operation of one leader waited for an instant without any lock in its prefix. Only a try across shards can queue.

**Fix.** An operation whose prefix meets a lock becomes a try.

**Cost.** Such a drop takes two phases, and is not deferred.

**Rejected.** Doing the same for operations on single names would turn the writers of one busy name into tries, whose locks would
then block all others.

**Test.** `UnsplitStarvationTest.RenamesDoNotStarveADropOrASnapshot`. The reproduction is
`tests/reproductions/renames_starve_drop.py`.
