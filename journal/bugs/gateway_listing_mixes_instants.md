**Open.**

# The pages of an S3 listing can show different instants

**Found by** the model-run test `gateway`, on version 0.5.0.

**How it showed.** A listing beside a merge had neither its source nor its output, in version 1, and in version 2 after `gc-retention`.

**Cause.** A version 1 marker has no revision. A version 2 token continues at the current state once its revision is older than the retention.

**No complete fix exists.** A version 1 request with the last key as its marker equals the first request of a new listing from that key, which must show the latest commit. The same holds for HTTP pages with only `start_after`. S3 promises no instant either.
For version 2, a fix may exist: each shard could keep the index of its last change by another interface than the gateway, and only such a change would fail an old token. That is not built.

**Rejected without a build.** An error for every expired token: S3 clients do not restart a listing, so `aws s3 sync` would fail whenever it changes its target for longer than `gc-retention`. A view for each truncated listing: no request ends a listing, so
each check for a prefix would leave a view that stops erasures.

**Test.** tests/reproductions/gateway_listing_mixes_instants.py, an expected failure.
