# Review of the test changes for the fleet and the new features

A model that wrote none of the changes has compared them with [the list of weakened tests](weakened-tests.md). It read them and ran nothing.
The commit reviewed is **4d569109**, and later commits are not covered. [All four repairs](#repairs) have since been applied.

    git diff e7854792 4d569109 --diff-filter=MDR -- tests sim model bench src/history src/bench

It also read the intermediate commits of `scenarios.toml` and `id_claim_test.cc`. No existing load scenario has other options or another seed.

## Weaker

| | Change | What is lost | Listed | Smallest repair |
|---|---|---|---|---|
| 1 | `deed bench` stages at most 2,048 uploads for each node and generator thread, and deletes those that it abandons | A failing fault test passed only after its load had changed: [without the bound](bugs/abandoned_uploads_block_node.md), 35,561 of 80,057 parts committed. With it, no upload was displaced, so `abandoned_uploads_block_node.py` no longer exercises the node's fix. Every fault run that stages uploads through `deed bench` has this easier load. Latencies still include the wait. | No | Add an option that turns off both, and use it in that script. If the backlog then does not drain, list it as an open bug. |
| 2 | `ASlowNetworkEndsTheLeasesWithoutAFence` allows as many fences as moves | It was loosened twice. cddd4c75 allowed fences after the slow phase. 373019cc also allowed them during it, which is the subject of the test. Nothing ties a fence to a move, so each move excuses one fence of any cause. | As "weaker only for moves", which understates it | Keep the shards in place, assert that `node.moves` does not rise, and require 0 fences. |
| 3 | The three scenarios of bursts and outages bound `recovered_p99_ms/control` | The old targets were not enforced, so the suite is stricter, but the targets are weaker. They covered every 5 s until the end of the run. The new one pools at most 20 s, and omits the last 30 s of both scenarios with limited links. After an outage, the enforced ratio is 2.5, and 1.25 is missed. | As "stricter", without these facts | Add the same ratio for the last 20 s of the run. |
| 4 | `modeled_writer.py` ignores the parts of an outcome that have no name | Only a rename or an exchange of namespaces needs that, but a spurious entry now passes in any transaction. | No | Filter only if the transaction has such a mutation. |

## Repairs

No second model has reviewed these yet. Only the tests, the load simulator and `deed bench` changed.

| | Repair | Result |
|---|---|---|
| 1 | The workload field `manages_uploads` turns off the bound and the deletions, and the script sets it to 0. Other fault runs keep the default. | The script [fails](bugs/abandoned_uploads_block_node.md), so it is an open bug again. |
| 2 | The test first publishes with aligned ids for 60 s, so that the shards move to their only writer. It then permits no move and no fence. | It passes. |
| 3 | The filter applies only to a transaction with `rename_namespace` or `exchange_namespaces`. | One run of 20 s on 3 nodes with `--exchange-weight 4` had no violation. |
| 4 | All three scenarios require `final_20_s_p99_ms/control <= 1.25`. The control is shorter, and contributes its own last 20 s. | Seeds 1 to 5 meet it: 0.90 to 1.16 in `burst`, 0.82 to 0.99 in `burst_on_limited_links`, and 0.75 to 1.03 after the outage. |

The first try of repair 2 set `min_tenure` to an hour, which leaves the shards where the split put them. It had no move and no fence, but it failed the assertion that the leases end:
15 of 60 claims were still granted early at a network latency of 300 ms. The likely cause, from reading only, is that `ClaimWitness::IsSlow` expires after 5 s,
and a leader that gets claims less often then renews its lease. That was [fixed later](bugs/claims_stay_early_on_slow_network.md).

## Not weaker

| Change | Verdict | Listed |
|---|---|---|
| The simulated client gets no response from a process that ends before sending it | As strict. A real client gets none either. It retries a commit with the same id, and the ledger checks the outcome. | Truthfully |
| Two load limits are marked as missed again | As at e7854792 | Truthfully |
| Seven existing load targets become limits, and four scenarios are new | Stricter. Only the new scenarios share cores or spread a failover. | No |
| `CatalogPropertyTest` | Stricter. Its model follows S151, and versions are still compared exactly. | Truthfully |
| `permitted_errors.py` | Stricter. Every old condition remains, and the code must match too. | Truthfully |
| The backup scenario | Stricter. Half of its random starts are now shared or following runs, which are checked against the `earliest_instant` that they report. Sole runs keep their check. Two reproductions still run the shell loop of 0.4.0. | In part |
| The history checker accepts an early end of a feed, and a restore that lacks earlier properties | As strict. Both apply only to namespaces that `--exchange-weight` has renamed, and its default is 0. | No |
| `sim/settings.cc` scales the flow constants instead of varying `max_transit_delay` | Replaced with its mechanism | No |
| Three further mutants have new patterns, and others have new paths | As strict | No |
| `backup.pml`, `tables.pml`, `claim_witness.pml`, the simulator's oracles, and `report_collapse` | As strict or stricter | Truthfully, or they only gain checks |
| `BacklogLimitTest`, `SurgeDetectorTest`, `PathMonitorTest` and `NetworkDelayTest` | Deleted with their mechanisms, or moved to `LinkMonitorTest` | Truthfully |
| `rename_of_large_table_times_out.py` | Replaced. It no longer covers a snapshot of 600,000 parts. | As "equal" |
| The other changed unit tests, end-to-end tests and benchmark scripts | As strict. Only `large_file.py` measures with a faster emulator by default. | Truthfully, or they only follow a renaming |

Two targets that are marked as missed have become worse, which no test reports. The worst p99 of seeds 1 to 5 rose from 235 to 427 ms in
`target_guarded_inserts`, and from 151 to 157 ms in `target_one_table`.

## The repairs of [the previous review](test-review-catalog-and-flow.md)

All eight are done, and both obsolete comments are gone.

| Item | Repair |
|---|---|
| 1 | `test_transition_of_format_3_is_read_and_written` lists, writes and checks pools of 0.4.0 with a continuation and an incomplete split. It asserts that each has that state. |
| 2 | `catalog_runs.pml` has `SCENARIO_ERASURE`, the four mutants and a fifth. |
| 3 | Both workloads equal those of e03f3a03. The variants are further cases. |
| 4 | `kMissingObject` passes only if a run of that shard was released after the load began. That need not be the missing run. |
| 5 | Half of the releases skip `CloseClaimLease`. |
| 6 | `ErasureProgressTest` has a test for the window of two epochs, and one for the tail of a sealed log. |
| 7 | The codes are required. `store_error` and `InternalError` also pass for a format version and a missing object. |
| 8 | The wait is 16 s. |
