# Snapshots across leaders exceeded `memory-limit`

**Found by** a model-run test of [concurrent snapshots](concurrent_snapshots_exceed_memory_limit.md).

**How it showed.** Six clients took snapshots of tables with 10 MB of manifests on three nodes with a limit of 256 MiB. Three runs peaked at 263, 285 and 361 MiB.

**Cause.** The loader of each source stayed cached for up to a minute, with its replica and its own view of the other leader's log.

**Fix.** A snapshot frees the loader as soon as it has the source's table. Three runs peaked at 186 to 192 MiB.

**Not covered.** The loads that run at the same time have no budget. Each holds the tail of one log.

**Cost.** A node with a limit loads a source twice, to measure it and to read it. No later snapshot reuses the load.

**Test.** `SourceManifestTest.SnapshotKeepsNoViewOfTheLogOfItsSource`, and `tests/reproductions/snapshots_across_leaders_exceed_memory_limit.py`.
