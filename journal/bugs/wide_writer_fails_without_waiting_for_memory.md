# A wide writer failed at once if the buffer was full for a moment

**Found by** the model-run tester `leads`.

**How it showed.** `OpenFile` got `kOverloaded` without a wait, which ended the part, although the memory was free 2 s later.

**Cause.** `AsyncPartWriter` only tried to reserve the entry of a new file.

**Fix.** `OpenFile` and the PUT of an open upload wait for that entry like an append.

**Cost.** Wide writers that together exhaust the memory for manifests now wait for each other until one times out. The files of an archive still do not wait, for that reason.

**Test.** `WidePartTest.OpenFileWaitsForTheMemoryOfItsManifest`, and `tests/reproductions/wide_writer_fails_without_waiting_for_memory.py`.
