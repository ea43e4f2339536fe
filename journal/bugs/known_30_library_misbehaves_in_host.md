# The library aborted its host, and left its sockets to a forked child

**Found by** the model-run `clients` test, on 0.3.0. Both were documented limits.

**Symptom.** Destroying a node in a callback raised SIGABRT. A forked child kept 8 to 22 sockets of the node.

**Cause.** The destructor waits for the node's thread, so it refused to run there. `SOCK_CLOEXEC` has no effect before `exec`.

**Fix.** A destroying `operator delete` hands the whole object to a detached thread. Moving only its members was rejected, because
running calls refer to the object. A registry has the descriptor of every `Socket`, and a `pthread_atfork` handler closes them in the
child. Its mutex is held during `fork()`, so the child never closes a number that the host has reused.

**Cost.** After a destruction in a callback, pending callbacks run later. At the thread limit, that node stays open, with a warning.
Opening and closing a socket takes a process-wide mutex. The limits for `dlopen` and for an endless chain of callbacks remain.

**Test.** `CallbackDestroysItsNode` and `ForkedChildHasNoSocketOfTheNode` in `tests/library/embedding_test.cc`.
