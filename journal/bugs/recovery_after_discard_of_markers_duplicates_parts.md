# A recovery trusts import markers that a repair of the backup has made incomplete

**Found by** a model's reading of the code.

**How it showed.** A backup lost the segments with new import markers, but kept the merged part. After `deed repair --discard-lost --divide-transactions` and `deed recover`, an import with `--if-removed skip` bound the sources of that merge.

**Cause.** The recovery converts each copied table marker. In a live pool, the repair's entry in the restore history invalidates the table marker.

**Fix, in part (S104).** Each update states sequences, and so enters that history too. A repair's entry now has its own digest, and the recovery creates no table marker if that is the latest entry of the markers' namespace. The next import then refuses, as in a live pool.

**What remains.** The history keeps only its latest digest. So an update of other tables' markers after the repair hides it, although it copies none of the lost ones.

**Tests.** The script runs in CI. `partial_backup_after_repair_hides_lost_markers` is an expected failure for the rest.
