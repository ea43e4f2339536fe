**Open** for version 1.

# The pages of an S3 listing can show different instants

**Found by** the model-run test `gateway`, on version 0.5.0.

**How it showed.** A listing beside a merge had neither its source nor its output, in version 1, and in version 2 after `gc-retention`.

**Cause.** A version 1 marker has no revision. A version 2 token continues at the current state once its revision is older than the retention.

**No complete fix exists.** A version 1 request with the last key as its marker equals the first request of a new listing from that key, which must show the latest commit. The same holds for HTTP pages with only `start_after`. S3 promises no instant either.

**Fix for version 2.** Each shard's timeline has the time of its last transaction whose principal is no gateway key. An expired token continues only if that time precedes its instant in all shards, and otherwise gets 400.
So the pages can differ only by the calls of S3 clients, which S3 does not isolate from a listing either. It costs one query of each shard for an expired token.

**Rejected without a build.** An error for every expired token: S3 clients do not restart a listing, so `aws s3 sync` would fail whenever it changes its target for longer than `gc-retention`. A view for each truncated listing: no request ends a listing, so
each check for a prefix would leave a view that stops erasures.

**Tests.** `test_expired_continuation_token_fails_after_a_merge` in `tests/e2e/test_listing.py`. The script is expected to fail for version 1.
