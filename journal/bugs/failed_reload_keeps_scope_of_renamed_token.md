# A failed reload left a renamed token its old scope

**Found by** the model-run tester `connectors`.

**Symptom.** One edit renamed and narrowed an entry, and gave another one a typo. The token could still write.

**Cause.** New scopes were matched by name and secret, but a credential stayed if only its secret was in the file.

**Fix.** If the file is TOML, a credential whose name has left it is revoked. Matching scopes by the secret alone was rejected, since an invalid copy of an entry could then widen a scope.

**Tests.** `test_failed_reload_revokes_a_renamed_entry`.
