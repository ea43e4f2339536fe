# SeaweedFS stored an empty object for a PUT without its body

**Found by** the model-run `assumptions` test, on 0.3.0.

**Symptom.** A connection ended between the headers and the body of a PUT. SeaweedFS 4.18 replaced a binding with an empty
object, and its namespace became `corrupt`.

**Cause.** SeaweedFS takes that end for an empty body despite `Content-Length`, and ignores the CRC32C.

**Fix.** The same as for [damaged uploads](corrupted_upload_is_acknowledged.md): such a store gets a `Content-MD5`, which the
empty body fails. A signed payload hash did not help.

**Cost.** None of its own.

**Test.** The `BodyDroppingHandler` cases of `test_damaged_upload_is_retransmitted` in `tests/stores/test_store_behaviors.py`,
on the emulator's `--accept-missing-body`.
