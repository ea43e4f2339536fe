# One transaction that renames wide parts exceeds `memory-limit`

**Open.** A model-run test found it on a938b7a6. No fix was tried.

A node with a limit of 256 MiB has 400 parts of 2,000 files each. These are single runs without faults:

| Calls | Peak resident memory |
|---|---|
| One transaction renames all parts. | 463 MiB |
| One transaction clones them into another table. | 335 MiB |
| Each rename has its own transaction. | 113 MiB |

**Likely cause.** A transaction may copy 128 MiB of manifests, whatever the limit. Snapshots wait for their memory, and are refused if they cannot fit. Renames and clones could do the same.

**Test.** `tests/reproductions/renames_of_wide_parts_exceed_memory_limit.py`.
