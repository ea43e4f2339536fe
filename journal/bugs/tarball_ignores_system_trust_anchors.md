# The tarball's programs trusted no certificate outside Debian and Ubuntu

**Found by** the model-run tester `reports`.

**Symptom.** `deed probe` rejected the certificate of a store that the system trusted.

**Cause.** The tarball bundles Debian's OpenSSL, which looks for anchors only in `/usr/lib/ssl`.

**Fix.** If that directory is absent and no variable of OpenSSL names anchors, `LoadSystemTrustAnchors` loads the bundle of Fedora, SUSE or Arch Linux. Leaving OpenSSL out of the tarball was rejected, since it would then need more of a system than glibc. No real distribution was used.

**Tests.** `test_tarball_uses_the_trust_anchors_of_other_distributions`.
