# A restore of wide parts exceeds `memory-limit`

**Open.** A model-run test found it on a938b7a6. No fix was tried.

A node with a limit of 256 MiB undoes a drop. These are single runs without faults:

| Table | Peak resident memory of the drop | Of its undo |
|---|---|---|
| 400 parts of 2,000 files | 90 MiB | 601 MiB |
| 10,000 parts with 15 KB of attributes | 119 MiB | 291 MiB |
| 80,000 empty parts, beside four snapshots of them | 187 MiB | 222 MiB |

**Likely cause.** A restore clones up to 1,000 parts in one transaction, and [such a transaction](renames_of_wide_parts_exceed_memory_limit.md) is not bounded by the limit.

**Test.** `tests/reproductions/restore_of_wide_parts_exceeds_memory_limit.py`.
