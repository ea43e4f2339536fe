# A forked call executes again when the receipt of another call expires

- **Finder:** the model-run test of clients.
- **Symptom:** a delayed or repeated try of pyarrow replaced a later write.
- **Cause:** the gateway consulted the evidence of a later call only while the shared id had the receipt of the first call.
- **Fix:** a later call binds a reuse marker. A try that finds it renews the id's receipt instead of executing under that id.
- **Cost:** one resolve for each such write. A receipt that a retry has renewed can give identical calls 503 for 30 minutes.
- **Remainder:** the marker is read before the commit. A try can still execute if the marker is bound and the receipt expires between the two.
  A condition on the marker would make each write a transaction across namespaces, and was not tried.
- **Test:** `test_a_call_executes_once_if_the_receipt_of_another_expires`.
