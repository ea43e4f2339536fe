# A commit of a large upload never finishes on a slow link

- **Finder:** the model-run test of clients.
- **Symptom:** Python's `commit` of 64 MiB restarted its upload every 10 s at 2 MiB/s.
- **Cause:** only a publish waited for the progress of its uploads. A transaction timed out, and the client then released the upload.
- **Fix:** every HTTP commit with a put waits while its uploads make progress. The Python case has not been run again.
- **Test:** `test_upload_finishes[transaction]`.
