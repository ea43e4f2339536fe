# A backup failed while transactions across namespaces created tables

**Found by** the model-run tester `backups`.

**How it showed.** With 20 such transactions a second, it failed with "may divide a transaction after 10 rounds".

**Cause.** Each view of such a table needed another listing, and the run included all new namespaces of each listing.

**Fix.** A shard stores whether it has ever lost a part. If not, its fence reports its partners (S74), and the run adds only those of the new namespaces. It also adds the split ones if a partner matches no first shard.
A shard that has lost a part still needs a full listing, since a clone leaves no trace in its source.

**Cost.** By the code, a run can still fail if such tables keep losing a part before their views open. With a replacement about 0.8 s after each creation, 4 of 4 runs completed.
A fix would have to store which shards have received a copy from another namespace.

**Test.** `SteadyCreationOfPairsDividesNone` in `tests/node/pool_views_test.cc`.
