# A failed reload kept revoked credentials

**Found by** a model-run review of the manual of version 0.5.0.

**How it showed.** One invalid entry, or two tokens with one secret, kept every previous credential of the file or of all files.

**Cause.** A reload applied a file wholly or not at all.

**Fix.** A failed reload adds no credential, but removes each one whose secret has left the access file, and applies the scopes of the valid entries. A file that is unreadable, or is no TOML and has none of its secrets, may be half
written, and changes nothing. Revoking everything then would turn one failed deployment into an outage of all clients.

**Cost.** An access file that is truncated in the middle revokes its later entries until the next reload.

**Test.** `test_failed_reload_still_revokes` in tests/e2e/test_credential_bounds.py.
