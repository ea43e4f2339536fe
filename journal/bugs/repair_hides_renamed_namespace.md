# A repair hid a namespace that had parts

**How it showed.** The share of a rename's source was lost, and `deed repair --divide-transactions` discarded it. The source kept its parts, but listings omitted it.

**Cause.** The marker in `.deed-deleted` is another share of that transaction (S144), and was intact.

**Fix.** With that option, a repair ends by reading the properties of each namespace that has a marker. If one is not deleted, a transaction sets its properties again and requires the marker,
which removes it. The step does not depend on what this repair has discarded, so a repetition completes an interrupted one. It waits for a repair that leaves no problem.

| Rejected option | Reason |
|---|---|
| A listing checks the properties behind each marker | That was [listing_reads_deleted_namespaces.md](listing_reads_deleted_namespaces.md). |
| The repair removes the marker directly | No mutation may, and a concurrent deletion would lose its marker. |

**Limits.** The properties get a new version, and a table without any gets empty ones. [repair_lists_deleted_namespace.md](repair_lists_deleted_namespace.md) has the opposite division.

**Test.** `tests/reproductions/repair_hides_renamed_namespace.py`.
