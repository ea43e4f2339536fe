# A duplicate open upload stores its small files again

**Open.** Found by the model-run tester `leads`. No fix was built.

**How it shows.** The concurrent PUTs of a duplicate end in another order, and all three blobs of a part of 12 MB are stored again. No data is lost or wrong.

**Cause.** `PartEncoder` packs small files in the order in which they are closed, and a chunk of a large file can end a pack at any moment.

| Option, rejected by reasoning | Reason |
|---|---|
| Pack in the order of opening | One file that is opened first and closed last would keep all others in `TMPDIR`, so uploads that need no disk would fail without one. Concurrent PUTs are also opened in no fixed order. |
| Pack in the order of the paths, at the end | The same need for a disk, and no small file would be uploaded before the finishing request. |

A deferral that is bounded by memory would cover only small parts. It would also make one request flush the file of another, and `OpenUpload` recovers from a timeout within a chunk only by removing the request's own file.

**Test.** `tests/reproductions/duplicate_open_upload_stores_bytes_again.py`. It omitted `put_numbers` once the finishing request required them, and CI skipped it as a set-up error.
Such an error now fails the test if the control runs have it too.
