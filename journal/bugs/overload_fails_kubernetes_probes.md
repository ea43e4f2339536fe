# An overloaded node failed the probes of `ops/kubernetes.yml`

**Found by** the model-run tester `reports`.

**Symptom.** While a node committed thousands of parts a second, nearly every probe timed out, so a kubelet would have removed and restarted it.

**Cause.** A saturated node accepts 4 connections a second on the API's port, and a kubelet opens a new one for each probe.

**Fix.** `health-listen` serves `/healthz` with a connection registry of its own, which neither the CPU load nor the API's clients limit. It runs on the node's thread, so a stuck node still fails its readiness probe. The manifest's three probes use it. Moving only the liveness probe to the peer port was rejected: the readiness probe would still remove all pods of an overloaded fleet from the service.

**Tests.** `test_health_listener_serves_only_the_health_check` and `test_probes_avoid_the_port_that_an_overload_delays`. Only the script produces a real overload. It now starts the node with that option, as the manifest does.
