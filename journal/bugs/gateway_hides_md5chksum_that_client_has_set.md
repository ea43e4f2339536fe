**Open.**

# The gateway hides a digest header that a client has set

**Found by** the model-run tester `erasure_fixes`, in the fix of [rclone_copy_retry_fails_after_source_change.md](rclone_copy_retry_fails_after_source_change.md). Version 0.5.0 returns the header.

**Symptom.** A client copies an object that rclone has uploaded, and sets its true digest as `x-amz-meta-md5chksum`. Its HEAD of the copy lacks that header.

**Cause.** The leader keeps the stored digest in the copies of all clients, and a read takes an equal header for one that rclone has sent back.

**Possible fix, not attempted.** Keep the stored digest only in the copies of rclone.
