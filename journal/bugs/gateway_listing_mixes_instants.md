**Open** for a client that continues with its last key.

# The pages of an S3 listing can show different instants

**Found by** the model-run test `gateway`, on version 0.5.0.

**How it showed.** A listing beside a merge had neither its source nor its output, in version 1, and in version 2 after `gc-retention`.

**Cause.** A version 1 marker had no revision. A version 2 token continued at the current state once its revision is older than the retention.

**Fix for version 1.** `NextMarker` is the last key, followed by the revision and a checksum. A marker with that checksum continues like a token of version 2, and any other marker is a key. The cost is that `NextMarker` is no longer a key, as it is on S3.

**No fix exists for a client that sends its last key.** Take a first page that ends with the key k, then an acknowledged merge, then a request with `marker=k`. That request is byte for byte the first one of another client that lists from k.
It may reach any node, on a new connection and with the same access key. As a continuation it must omit the merge, and as a new listing it must show it (B5). A node could only fail both, and so every listing from a key in a bucket that changes.
The same holds for `start-after` in version 2 and `start_after` in the HTTP API. S3 promises no instant either.

**Fix for version 2.** Each shard's timeline has the time of its last transaction whose principal is no gateway key. An expired token continues only if that transaction [precedes its instant](gateway_listing_fails_after_earlier_native_change.md) in all shards, and otherwise gets 400.
So the pages can differ only by the calls of S3 clients, which S3 does not isolate from a listing either. It costs one query of each shard for an expired token.

**No fix exists for an expired token.** A client may send its token at any later time, and no request ends a listing. To serve that instant, the pool would have to keep every replaced version for good, so that no erasure could end.
Once the versions are gone, a node can only fail the page, or continue at a later instant.

**Rejected without a build.** An error for every expired token: S3 clients do not restart a listing, so `aws s3 sync` would fail whenever it changes its target for longer than `gc-retention`. A view for each truncated listing: no request ends a listing, so
each check for a prefix would leave a view that stops erasures.

**Tests.** `test_expired_continuation_token_fails_after_a_merge` and `test_next_marker_continues_at_the_instant_of_the_first_page` in `tests/e2e/test_listing.py`. `gateway_listing_by_last_key_mixes_instants` is expected to fail.
