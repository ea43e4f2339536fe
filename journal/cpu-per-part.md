# CPU time per part: the size of the code

## Problem

A reference part took 1.13 to 1.28 ms, against a target of 0.67. The profile was flat: our code 35%, the kernel 24%, libcrypto 17%, libc 7% and the allocator 7%.
[An earlier entry](cold-wakeups.md) found that each wake-up starts with cold caches, but not which lines it then needs.

## Method

The machine had 32 AMD EPYC cores, no hardware counters, and a load average of 40 to 100 from other work. Concurrent clusters of nearly equal builds differed by up to 33%,
since their logs merged differently. So the changes were judged in two other ways.

**Cold lines.** One node serves 16 parts/s of about 2 KB on a store without TLS, under
`valgrind --tool=callgrind --instr-atstart=no --cache-sim=yes --LL=131072,8,64`. A wake-up overflows that last level, so its misses approximate the lines that the wake-up touches.
The count leaves out the kernel and `/v1/status`. The store requests per publish still vary by 4% between runs, and the count with them.

**Single nodes.** Several clusters of one node run at the same time, at 150 parts/s. The unchanged generator's CPU time shows each cluster's share of the noise.

## Finding

A publish executes a million instructions, and misses 16,600 lines of code and 10,900 of data. So **most misses are code**, which runs once per wake-up.
Three quarters of those are in our own functions. They are not loops, but the entries and exits of coroutines. Each exit moved and destroyed a `Status` of 56 bytes, with an
inlined string and shared pointer, and the code that builds an error lay between the lines of the usual path.

## Changes

| Build | Store requests per publish | Lines of code | Of data | Size of `deed`'s code, MB |
|---|---|---|---|---|
| Before | 5.26; 5.49 | 16,005; 16,613 | 10,726; 10,875 | 17.6 |
| A `Status` is a code and a pointer, and errors are marked as cold | 5.29; 5.11 | 14,655; 14,314 | 10,196; 9,835 | 14.9 |
| Also: a `Result` is no variant; a store request needs 16 coroutines instead of 24; no `fmt` or map in its head and signature | 5.49 | 14,528 | 9,776 | 15.0 |

At equal requests, the first change saves 7% of the lines, and the others 4% together. Those were not measured apart. Two pairs of single nodes confirm it:

| us per part | 0.4.0 | Before | After |
|---|---|---|---|
| The node | 1,042; 1,046 | 1,006; 935 | 942; 860 |
| Its generator | 226; 234 | 236; 224 | 235; 218 |

That is 6% and 8%, or 6% and 5% relative to the generator.

## Rejected

| Attempt | Result |
|---|---|
| `-Os` | 5% fewer lines of our code, but 20% more instructions. Relative to the generator, no gain in two pairs. |
| Static protobuf, Abseil and libstdc++, without PIE | 4% less in one cluster, and no gain in two pairs of single nodes |
| A last-in, first-out cache of coroutine frames (`bench/alternatives/frame-cache.patch`) | 3% fewer lines of data, at 2% fewer requests. A call allocates all its frames before it frees one. |
| Timers that wait for the next event | Not built. They cause 1.15 of 4 wake-ups, but a starved machine batches its wake-ups already, and removing the most frequent one once saved [1%](node-cpu.md#changes-each-alone). |
| Fewer TCP acknowledgements | Not built. A part has 0.63 pure ones to the store and 0.74 to peers, of 10.4 packets. Most follow a request whose reply takes longer than the kernel delays them. |
| A profile-guided build | Not repeated. It saved [6%](node-cpu.md#changes-each-alone), but the profile would be a generated file that every change outdates. |

Our wrong guess was the cache of frames. We also expected the starved machines of the fleet to need less per part, since their loops wake a tenth as often. In one run, their nodes took
1.0 to 1.9 cores, against 1.3 to 2.1 on the others.

## What is left

Halving the time needs half of the events, or half of the layers that each passes. A part causes 1.5 client requests, 1.2 store requests and 1.7 peer messages on the fleet, at about 250 us each.
No layer has more than a quarter of the cold lines, and no function of ours more than 3%.
