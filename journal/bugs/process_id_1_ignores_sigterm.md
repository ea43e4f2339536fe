# As process 1, `deed` ignored SIGTERM

**Found by** a model-run trial of version 0.4.0 in a PID namespace.

**How it showed.** `deed watch`, and a `deed node` that was waiting for the store, ran on after SIGTERM. `deed publish`
printed that it was interrupted, and then hung.

**Cause.** The kernel discards a signal to process 1 that is neither handled nor blocked. Most commands relied on the default
action. The handler of a mutation raised the signal again, which was discarded too, and the main thread then waited for the end of the process.

**Fix.** `main` installs that handler for every command. If the process survives the second signal, it exits with 128 plus the
signal's number. Exiting so in every case was rejected, because a shell continues a loop unless its child died of SIGINT.

**Test.** `tests/e2e/test_process_id_1.py`. It is skipped where PID namespaces are not permitted.
