# `--ttl-ms` and `--max-shards` accepted an empty value, and read a leading zero as octal

**Found by** the model-run tester clients.

**How it showed.** With an unset variable, the part never expired. `0600000` gave 196,608 ms.

**Cause.** These two options lacked the `RequireInteger` transform.

**Fix.** They have it now.

**Test.** `test_malformed_numbers_are_rejected`.
