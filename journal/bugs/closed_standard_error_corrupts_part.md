# A node with closed standard descriptors committed its log lines as part data

**Found by** a model-run test of the clients.

**How it showed.** After `deed node <&- >&- 2>&-`, the temporary file of an upload got descriptor 2, and a log line overwrote its first bytes.

**Cause.** The logger wrote to whatever had descriptor 2.

**Fix.** `deed` occupies closed standard descriptors at its start. A library host can close them at any time, so sockets and temporary files also move above 2, and the logger skips a descriptor 2 with `FD_CLOEXEC`. That covers the instant before the move, the files of the disk cache, and most files of the host. The cost: a host that opens its log file as descriptor 2 with `O_CLOEXEC` gets no log lines.

**Test.** `HostProcessTest.NoFileOrSocketGetsAClosedStandardDescriptor`, `NoLogLineEntersAFileThatHasTakenDescriptorTwo`, and `test_closed_standard_descriptors_are_not_reused`.
