# A backup lacked a renamed part, or had it twice

**Found by** the model-run `backup` test, on 0.3.0.

**Symptom.** With renames between two tables, a backup exited with 0, lacked 6 of 16 parts, and had 9 twice.

**Cause.** Each namespace's view was opened at its own instant, and a transaction could commit between two of them.

**Fix.** S85, in `src/node/pool_views.cc`. Each shard gets a *fence* before its view is opened. It delays the transactions that
use several namespaces, and has a token that changes with each of them. If no token has changed once all views are open, no
transaction is divided: one that is in some view held all its locks before the tokens were read again, so it held them before each
fence, and each fence waited for its locks. Clones and snapshots count too, since a copy and a later removal would otherwise lose
a part.

Safety rests on the tokens alone. So a lease that expires, or a takeover, only reopens the views that are affected, with twice the
lease. A namespace whose revision has not changed needs no token, which also covers idle namespaces on leaders of 0.3.0. A
transaction in a view may have created a namespace, so the namespaces are listed again. That ends once the new ones have had no
such transaction; waiting for a listing without new names would never end while tables are created.

Rejected: releasing each fence with its view, because one takeover would then restart all namespaces. A cut over the pool pauses
every writer. Reopening divided views without a fence never converges under steady renames, and the feed cannot supply a missing
share whose versions no view retains.

One workload defeats it, and then fails the run: a part that moves to yet another new namespace, without a pause and for ever.
Each round finds only namespaces that it has left.

A kill between two transactions of a large switch divided a rename in the destination in the same way. Those transactions are now
stored there first, as input for `deed transaction`. The next run commits the remaining ones, and so does the manual's recovery, which
needs no source. They carry no record of versions, so the next run may copy an assembled namespace again. Ordering the switches
was rejected, since parts can move in a cycle, and adding before removing would show both the sources and the output of a merge.

**Cost.** Three more requests to each shard, one of them with a store read. Renames, clones and snapshots across namespaces,
multipart completions, imports and splits wait while the views are opened, or for the lease of a killed run: 3 s in the first
round and at most 60 s. A busy namespace on a leader of 0.3.0 fails the backup of several namespaces.

In one run on a loaded machine, with 302 namespaces on three nodes and the `s3` model, the window was 0.7 to 0.8 s instead of 0.5 s.
The slowest of eight clients' renames took 0.64 s, and the median 0.08 s.

**Test.** `tests/node/pool_views_test.cc`. The simulator opens such views beside all its faults, and `PoolViewOracle` checks every
transaction against them; `sim/mutants/pool_views.toml` has the mutants.
`test_interrupted_switch_is_completed` in `tests/e2e/test_backup.py` covers the destination.
