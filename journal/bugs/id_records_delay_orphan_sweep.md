# Id records delayed the sweep for orphans

**Found by** the model-run fault run `every-fault`, after the [fix of reused ids](operation_id_reused_in_unrelated_namespace.md). No release had this.

**How it showed.** With 47,000 id records, an emptied pool kept its orphaned objects for almost three minutes. With aligned ids, it was empty after 18 s.

**Cause.** The sweep lists the whole pool at about one page in each round, and so spent 47 rounds in `ids/`.

**Fix.** After a page that ends in `ids/`, it continues behind that directory.

**Test.** `IdRecordTest.TheSweepSkipsTheRecords`.
