# A repeated import skipped changed content, and brought back merged parts

**Found by** the model-run `backup` test, on 0.3.0.

**Symptom.** A file that changed but kept its size and modification time was skipped, also with `--overwrite`. An import after a
merge left both the sources and the output in the table.

**Cause.** The digest of a part's listing had only fields that a user can set, and the pool had no record of imported names.

**Fix.** The digest also has each file's `ctime`, or an object's `LastModified`, which a change of its metadata updates. Each
imported name gets a marker in `~deed-import`, in the part's own transaction. A name with a marker and no part fails, unless
`--if-removed` says `skip` or `import`. Nothing in the pool tells a merge from a mistaken removal, so either silent default would
be wrong for one of them. An import into an empty namespace removes its markers, so a dropped table imports as before.

A record for each batch of parts would be smaller. Written after the commits, it misses the last ones before a kill. Written
before them, it needs their receipts, which expire, and memory for all names.

**Cost.** Each new part is a transaction across namespaces, with one more resolve, and the pool has one more small manifest for it
until `~deed-import` is dropped. Parts that 0.3.0 imported are compared by content in each repetition, as are those whose `ctime`
has changed. A change within the resolution of those times, directly after the listing, still needs `--verify`.

In one run on a loaded machine, with three nodes and the `s3` model, 3,000 parts of ten files of 1 KiB took 5.0 s instead of 3.8 s, and
their repetition 3.3 s instead of 2.2 s.

**Test.** `test_change_with_the_same_size_and_modification_time_needs_overwrite`, `test_change_of_only_the_metadata_is_imported`
and `test_merged_parts_return_only_on_request` in `tests/e2e/test_import.py`.
