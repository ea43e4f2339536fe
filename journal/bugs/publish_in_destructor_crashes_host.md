# A publish in the destructor of a static or thread_local object crashed the host

**Found by** a model-run test of the clients.

**How it showed.** SIGSEGV in `EVP_DigestUpdate`, below `PartWriter::Finish`.

**Cause.** The contexts of SHA-256 and zstd were `thread_local` objects, which C++ destroys before those of the host.

**Fix.** `GetThreadContext` creates the context again after its destruction. A pthread key would do that too, but its destructor would outlive a `dlclose` of the library.

**Test.** `HostProcessTest.TheDestructorOfAThreadLocalObjectMayPublish`.
