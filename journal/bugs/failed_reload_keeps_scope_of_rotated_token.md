# A failed reload left the old secret of a rotated token its scope

**Found by** the model-run tester `import_fixes`.

**Symptom.** One edit gave a token a new secret, moved the old secret to a read-only entry, and had a typo elsewhere. The old secret could still write.

**Cause.** The [earlier fix](failed_reload_keeps_scope_of_renamed_token.md) tested names and secrets as independent sets.

**Fix.** A credential is also revoked if a valid entry has its name with another secret.

**Tests.** `test_failed_reload_revokes_a_renamed_entry`.
