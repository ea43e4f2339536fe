# An import brings back merged parts that 0.3.0 imported (open)

**Found by** the model-run `test_operator` test of 2027-01-09, on commit 5481c55.

**How it shows.** Version 0.3.0 imports a table, a merge replaces some parts, and 0.4 repeats the import. It exits with 0, and the table has both the merge's
output and its sources. Version 0.3.0 does the same, as its manual says.

**Cause.** That version wrote no markers, so `PartImporter::ImportPart` takes the absent names for new ones.

**Why no fix exists.** Once the removed versions and their receipts have expired, the pool has no trace of those names. It equals a pool whose source has gained
these parts since the first import, and there they must be imported. Refusing every non-empty namespace without markers would also refuse the continuation of
an import of 0.3.0, and every first import into a table in use.

**Test.** The script of this name, which is expected to fail and needs the programs of 0.3.0.
