# ListMultipartUploads misordered keys that contain the byte 0x01

**Found by** the model-run second client test of 2027-01-08, as a lead from reading the code.

**How it showed.** The uploads of the key `a` and of `a`, 0x01, `0` were interleaved. A prefix that ends in 0x01 matched the key without
that byte, and a `key-marker` skipped or repeated uploads.

**Cause.** The name of an upload's record is its key, 0x01 and its id, and the listing returned the order and the prefix matches of those names.

**Fix.** The gateway compares keys and ids itself. It reads from the first record whose key equals the marker up to the first 0x01,
and keeps the first entries until no later record can precede them. Escaping the byte would have hidden uploads from gateways of 0.3.0.

**Cost.** A page reads the earlier uploads of its marker's key again, and all uploads of keys that differ only after a 0x01.

**Test.** `GatewayTest.ListsUploadsWhoseKeysContainTheRecordSeparator`.
