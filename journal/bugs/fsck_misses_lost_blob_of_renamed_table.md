# `deed fsck` took the lost blob of a renamed table for garbage

**How it showed.** Beside a rename every 0.4 s, 10 of 12 checks of a pool with a lost blob exited with 0.

**Causes.**
1. A missing object is a problem only if a part still needs it (S18). The search for that part missed a renamed table, [as the verification did](fsck_skips_data_of_renamed_table.md).
2. The trace could miss a resident part in the same way. Its counts at the cut were right, but the object was not reachable, so its existence was not checked.
3. If the verification found an object missing, it looked for the part only under its old name.

**Fix.** The search is a sweep that follows moves. The trace counts a moved part that no traced state includes as reachable, and the verification passes its missing objects to the search.

**Wrong first version.** The reachable references are also a term of the count at the cut. Without the opposite adjustment, `deed-sim --transfers` reported undercounts in intact pools.

**Tests.** The script of this name, and `FsckMovesTest`.
