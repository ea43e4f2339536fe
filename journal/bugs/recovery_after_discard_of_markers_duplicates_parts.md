# A recovery trusts import markers that a repair of the backup has made incomplete

**Found by** a model's reading of the code.

**How it showed.** A backup lost the segments with new import markers, but kept the merged part. After `deed repair --discard-lost --divide-transactions` and `deed recover`, an import with `--if-removed skip` bound the sources of that merge.

**Cause.** The recovery converts each copied table marker. In a live pool, the repair's entry in the restore history invalidates the table marker.

**Status.** Open, and no fix was built. That history cannot show a repair in a backup, since each update states sequences and so enters it too. A fix needs another record of the repair.

**Tests.** The script, as an expected failure.
