# One transaction that renamed wide parts exceeded `memory-limit`

**Found by** a model-run test on commit a938b7a6.

**How it showed.** These are single runs at a limit of 256 MiB, each with one transaction:

| Mutations | Stored manifests | Growth of the resident set |
|---|---|---|
| 400 renames of 2,000 files with long paths | About 94 MB | 440 MiB |
| Clones of these parts | About 94 MB | 262 MiB |
| Their removal | About 94 MB | 262 MiB |
| 400 renames of 2,000 files with short paths | About 27 MB | 125 MiB |
| 1,000 renames with 15 KB of attributes | 15 MB | 69 MiB |

**Cause.** A transaction could copy 128 MiB of manifests and remove any amount, whatever the limit.

**Fix.** The manifests that a transaction removes, renames, clones or concatenates count five times toward the budget of snapshots, and it is refused if they exceed that. Their size is unknown in advance, so the leader counts blocks and sources while it reads them.
Above a sixteenth of the maximum, it frees them, joins the queue of snapshots, and reads them again. So no small transaction waits or reads twice.

**Not covered.** In a transaction across leaders, the limit is that of the home, and it is checked after the participants have sent their locked parts.

**Cost.** At 256 MiB, a transaction with over 24 MiB of such manifests is refused with `invalid_manifest`, as is the one of the script. Large ones run one at a time. More than 16 clones from other leaders take one more round trip.

**Test.** `SourceManifestTest` in `tests/node/shard_budget_test.cc`, and `tests/reproductions/renames_of_wide_parts_exceed_memory_limit.py`.
