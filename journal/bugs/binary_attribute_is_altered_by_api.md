# The HTTP API altered an attribute value that is not UTF-8

**Found by** the model-run `clients` test, on 0.3.0.

**Symptom.** The library committed the value `k\xff\xfey`, and a resolve over HTTP returned replacement characters.

**Cause.** The value became a JSON string, and `FormatCompactJson` replaces invalid UTF-8.

**Fix.** Such a value is `{"hex": "..."}` in responses and requests, as it already was in an export's index. Python uses `bytes`.
Rejecting such values was not an option: pools already hold them, and backups, imports and restores commit them again.

**Cost.** A client that requires a string for every attribute now fails on such a part, where it used to get a wrong value.

**Test.** `tests/python_client/test_binary_attributes.py`.
