# In an IPv6 cluster of EKS, the manifest's pods advertised an address that no other host reaches

**Found by** the model-run tester `reports`.

**Symptom.** Three nodes advertised `169.254.172.2`, and kept taking their tables from each other.

**Cause.** `SelectAdvertisedHost` took the source address toward the store even if it was link-local, and the manifest set no `peer-advertise`.

**Fix.** A link-local address is never selected. The manifest passes the pod's address, and `peer-advertise` accepts IPv6 without brackets, as Kubernetes states it. No real cluster was used.

**Tests.** `LocalAddressTest.LinkLocalNetworksEndAtTheirBounds`, `test_advertised_ipv6_address_needs_no_brackets` and `test_pods_forward_to_each_other_and_stop_gracefully`.
