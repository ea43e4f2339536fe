# A transaction of 119 MB across two leaders never committed

**Found by** the model-run `shards` test of 2027-01-08, on commit 6958471.

**How it showed.** It got 504 while the nodes sent each other 20 GB.

**Cause.** Each request with 1,000 staged parts carried the whole payload, and each shard logged it.

**Fix.** A request carries only the bytes of its parts, and they count towards its size. The reproduction commits after 2 s, with
240 MB sent.

**Test.** `StarvationTest.EachShardStoresOnlyTheBytesOfItsOwnParts`. The reproduction is
`tests/reproductions/prepare_repeats_payload.py`.
