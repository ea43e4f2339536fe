# The AWS SDK for Java threw an exception after each committed PUT

**Found by** a model-run test of engines on commit e178afc. Trino could not write.

**Cause.** The SDK decodes the ETag as the MD5 of the body, unless the reply has an encryption header.

**Fix.** An upload whose `User-Agent` has `aws-sdk-java` gets `x-amz-server-side-encryption-customer-algorithm: none`. ETags are unchanged.

| Rejected option | Reason |
|---|---|
| An ETag of hexadecimal digits | The SDK also compares it with the MD5. |
| The MD5 as the ETag | `If-Match` would accept an object that was rewritten with equal bytes, and stored ETags would no longer match. |
| `x-amz-server-side-encryption: aws:kms` | It claims an encryption that may not exist. |

**Test.** `test_the_sdk_for_java_is_told_that_an_etag_is_no_md5`, and the script of this name, which needs the SDK.
