# The installed library and the Python client

## One shared library

A database has its own Abseil and protobuf, and should not need our dependencies' headers.

| Option | Result |
|---|---|
| Install the static layers | Not tried: every user would link every dependency, with its `-dev` package |
| A shared library with Debian's archives linked in and hidden | Failed: `libprotobuf.a` and `libabsl_*.a` are not position-independent (`R_X86_64_TPOFF32 cannot be used with -shared`) |
| A shared library with a version script, which loads Debian's shared libraries | Chosen: it exports only the functions of `include/deed` |

The version script alone is not enough. The linker exports a program's own protobuf functions when a
shared library refers to them, and libdeedstore then calls those. The CMake target therefore passes
`--exclude-libs` to its users; `test_library_manual_runs_beside_another_protobuf` fails without it.
Building protobuf from source would also cover a program with another shared protobuf, at the cost of a
download and of Debian's security updates.

## Tar headers in Python

With `tarfile.TarInfo.tobuf`, publishing 1,000 files of 1 KiB took 105 ms against 88 ms for a bare HTTP
request on the `s3` model, and 23 ms of client CPU time. Filling the path, the size and the checksum into
a template, with fewer type checks per file, gave 86 against 85 ms, and 6 ms of CPU time. Reads still
use `tarfile`.

## Errors after a lost response

An exception tells the caller that nothing changed. A retry can fail for good after a try that may have
committed, for example because a local file is gone, so the client returns `Unresolved` then. It also
leaves uploads staged after a lost response: if it released them, a delayed transaction would find an
unknown upload and refuse the operation id for good.
