# `deed fsck` did not count the resident parts of a decided transfer

**Found by** `TransferTest.FsckAppliesTheIntentOfADecidedTransfer`, and reproduced by the model-run test `leads`.

**How it showed.** Both leaders of an exchange were killed after its decision. `deed fsck` reported 8,000 parts with 0 bytes, instead of 8,002 with 6 MiB.

**Cause.** The trace applies the intent of a decided transfer (S155), so the source no longer counts its resident parts. The target has them as staged parts, whose names are internal, and did not count them either.

Only `part_count` and `logical_bytes` were wrong. The trace adds the references of every part, whatever its name, and `--verify-data` reads staged parts. In the script, `--rebuild-index` and six further rounds kept both blobs also without the fix. It shows the wrong count in two of three runs.

**Fix.** The target counts the staged parts of a decided transfer.

**Tests.** That test, which now expects the exact count, and the script.
