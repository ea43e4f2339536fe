# An import into a recovered backup brings back merged parts

**Found by** a model-run review of commit e178afc.

**How it shows.** A table is imported, merged and backed up. The same import into the recovered backup exits with 0, even with `--if-removed skip`, and the table
has both the merge's output and its sources.

**Cause.** A backup left out the markers of imports.

**Fix.** The markers' namespaces are viewed, planned and switched like the others (S104). A run with `--prefix` changes only the markers of the namespaces that it
selects. Copying all of them would make an import skip parts that the backup lacks.

**Cost.** Copying each marker like a part would double the commits of an imported pool. A marker has no content, so the switch clones all of them from one staged part.
Each run lists all markers of both pools, and their namespace counts toward the limits of a switch in one transaction.

**Test.** `test_markers_of_imports_follow_their_namespace` in `tests/e2e/test_backup.py`, the simulator's backup scenario, and the script of this name.
