# The time of a build and of CI

## Problem

A release build of 0.4.0 compiled 759 objects in 113 CPU-minutes. One changed constant in `attempt/hedge_limit.h` rebuilt 347 of them in 69 CPU-minutes.
CI took 34 to 40 minutes, with its stages in sequence.

## Options

Each figure is the CPU time of one run, on a busy 32-core Xeon.

| Source | Plain | Precompiled library headers | Also the generated and the runtime's headers |
|---|---|---|---|
| `gc/sweep.cc` | 6.1 s | 3.6 s | 3.2 s |
| `routing/submitter.cc` | 14.6 s | 11.8 s | 11.0 s |
| `cli/node_command.cc` | 20.5 s | 17.7 s | 17.0 s |
| `tests/node/failover_test.cc` | 20.9 s | 18.1 s | 17.6 s |

The first guess was that a precompiled header would halve the build, since the front end took two thirds of the time. It saves only 3 s for each source. The rest of the front end
instantiates containers and `Task` for our own types, and the back end then optimizes the same instantiations in every object.

| The 20 sources of `src/leader` | Compiler | clang-tidy |
|---|---|---|
| One at a time | 162 s | 22 s for one of them, with or without a precompiled header |
| Three batches, with a precompiled header | 47 s | |
| One batch, with a precompiled header | 31 s | 46 s, without it |

## Decision

Layers and test programs compile in batches of 12 sources. One batch for a whole target would be cheaper still, but an edit would wait for it on one core. An edit of one source now
takes about 30 s instead of 10.

A precompiled header was not added. With batches it would save about 3 s of 25, and its absolute paths keep checkouts from sharing a compiler cache.

Batches have two costs. Names in anonymous namespaces must be unique within a target, so 38 were renamed. And a source that lacks an `#include` compiles while an earlier one
of its batch has it.

clang-tidy runs on the concatenated sources of each target. On the build's own batch files, it would miss unused constants and aliases, which it reports only in a main file.

`pool_access.h` now only declares the controllers.

## CI

Only the sanitizers' builds and the linters run beside the fault tests, at the lowest priority. The first version configured the release build again for the linter, which rewrote ctest's files
while ctest read them.

## Result

A full release build took 48 CPU-minutes, against 150 minutes of summed job time before the change on the same machine. CI is not halved: with an empty compiler cache, `./run test` alone took 15 minutes
before its Spin models. Its last minutes ran only `tests/faults`, which now starts first.

## Room for the upgrade tests

Each earlier release costs a build, so CI tests only the upgrade from 0.6.0. It builds that release at the lowest priority after the sanitizers' builds, and runs its tests on two workers beside the engine tests.
The Spin models ran after the Python tests, and delayed all later stages. They have no timing assertion, so they now follow the linters, beside the Python tests.

More workers for the Python tests were rejected: the fault runs would then share their cores with more clusters, and one spurious failure costs more than the minutes gained. Each stage prints its start time, its duration and its CPU time.
