# A node stays outside the gossip after a long partition

**Found by** the model-run `recovery` test of 2027-01-08, on commit 6958471.

**How it showed.** A minute after a partition of 140 s, a node became slow. It had no peers to compare itself with, so it kept its tables.

**Cause.** A member's address left `Gossip::seeds_` once the member was live, and its record expired after two minutes down. Neither side then had an address of the
other until the next read of the member list, after 15 to 45 minutes.

**Fix.** The address of a down member returns to `seeds_`. It stays until the member is live, or a read of the member list omits it.

**Cost.** For up to 45 minutes after a node has left for good, each other node makes one more call in each gossip round.

**Test.** `PlacementTest.ViewsJoinAgainAfterAPartitionThatOutlastsTheRecords`.
