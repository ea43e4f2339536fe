# The HTTP API accepted only 64 attributes

**How it showed.** Properties or a part with 65 attributes got 413, although the library limits only their bytes.

**Cause.** The parser limited the fields of an object, because `nlohmann::ordered_json` searches an object for each inserted key. The 256 KiB of properties permit about 90,000 keys.

**Fix.** The parser builds the tree itself, in one pass instead of two, and finds duplicates by sorting. The encoder appends without a search. The limit is gone.

**Test.** `test_attributes_are_limited_only_by_their_bytes` in `tests/e2e/test_staging_limits.py`.
