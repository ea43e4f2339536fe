# A listing read the properties of each deleted namespace

**How it showed.** With 2,000 deleted namespaces, a listing took 9 s after a restart.

**Cause.** The marker in `.deed-deleted` was committed before the deletion and never removed. So only the properties showed whether a name was still deleted.

**Fix** (e8bdfbff). The deletion's own transaction binds the marker, and the next creation removes it (S144). `deed ls` beside 500 deleted namespaces takes 36 GETs; it took over 500.

**Cost.** A deletion has two phases instead of two single records. See [namespace-transfers.md](../namespace-transfers.md#deleted-namespaces).

**Test.** `tests/reproductions/listing_reads_deleted_namespaces.py`.
