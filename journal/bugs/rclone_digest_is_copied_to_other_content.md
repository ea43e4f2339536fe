# The digest for rclone was written back with other content

**Found by** the model-run tester `connectors`.

**Symptom.** A client rewrote an object with the metadata of its HEAD, or a clone replaced the file after `rclone touch`. rclone then called the intact object corrupt. No release had this.

**Cause.** The gateway returned `x-amz-meta-md5chksum` to every client, and stored it as ordinary metadata when it came back.

**Fix.** Only rclone gets that header. A copy stores the header that rclone sends back, so a read hides one that equals the stored digest, which names its content.

**Tests.** `test_digest_for_rclone_applies_only_to_its_content` in tests/e2e/test_gateway_buckets.py.
