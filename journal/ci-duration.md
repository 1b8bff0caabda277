# The duration of `.ci/run`

`.ci/run` needed 30 minutes on 32 cores to reach its first failure. It compiles the tree five times
(release, ASan, TSan, fuzzers, next release) and runs clang-tidy on 641 files.

## Where the time went

CPU seconds for one file, one run each on a loaded machine:

| | `pg/peering.cc` | `node/heartbeat_sender.cc` |
|---|---|---|
| `-O2` | 25.5 | 22.0 |
| `-O2`, ASan and UBSan | 43.9 | 34.7 |
| `-O1`, ASan and UBSan | 42.2 | 32.7 |
| clang-tidy | 73 | 79 |

Little of that is the file's own code. Of the 111 KB of symbols in `heartbeat_sender.o`, 9 KB name
`HeartbeatSender` and 62 KB name fmt. clang-tidy without the static analyzer needs 27 s for
`peering.cc`, because each matcher visits every header. The analyzer needs about 8 s for each function
that exhausts its node budget.

## Changes

**Unity builds.** The sanitized builds and the next release compile 16 files at a time: about 100
translation units instead of 641. Fifteen file-local names collided and were renamed.

**The release build** became a unity build too. The whole tree then takes about 2,200 CPU seconds, about a
fifth of the per-file build. Compiling each file alone had one purpose, to find missing includes and unused
functions, and the per-file pass of clang-tidy already parses each file. The guess that this pass reports
both was half wrong. With a probe file for each, it failed on the undeclared name but passed the unused
function, because the static analyzer turns `-Werror` off. It now selects `clang-diagnostic-*`, and fails on both.

**Earlier releases.** The upgrade tests built 0.2 file by file, and 0.3. They now build only 0.4, as a unity build.

**clang-tidy.** `scripts/run_clang_tidy.py` runs the matchers on the unity files, in 3,285 CPU seconds
for the whole tree. The analyzer stays on single files: it skips a function that it has inlined, so a
larger unit would check less. It is now the largest part of a cold run. A translation unit that has passed
is skipped until one of its inputs changes.

**`leader_router.cc`** took 1,082 s in clang-tidy. Each of its 31 routes instantiated the admission,
forwarding and reply logic, and the analyzer exhausted its budget on several lambdas per route. Moving
that logic into ordinary functions left one such lambda per route, and 309 s. Now a route only wraps its
request in `AnyRequest`. `leader_routes.cc` still takes 286 s, in which the analyzer follows the encoder
of each request type.

## Not adopted

- A separate `-fsyntax-only` pass costs 4.7 s for `peering.cc`, against 12 s with `-O2`, and repeats the parse of clang-tidy.
- `-O1` for the sanitizers saves 4% to 6% of the compilation.
- A smaller node budget or the shallow mode of the analyzer would check less.

## With unity builds throughout

At commit 5010d98e, `.ci/run` took 1,560 s in a fresh clone on 32 cores, with the caches of the compiler and of clang-tidy mostly warm. The release build with its unit tests
and seeds took 432 s, AddressSanitizer 580 s, ThreadSanitizer 186 s, and the cluster tests 362 s. A cold run was not measured.

## Overlapping steps

The longest test under AddressSanitizer ran alone for 155 s, and ThreadSanitizer used eight cores. The seeds and ThreadSanitizer now run beside that step. When most
headers have changed, clang-tidy still ends last: about 25 minutes after the start, before the cluster tests.

## Release 0.5

With warm caches at 8823ef63, the steps before the cluster tests took 936 s, although a second cluster suite ran beside them for 440 s. The cluster tests took 476 s, and their sanitized runs 39 s.
That is 24 minutes. One test failed, so the last step was started by hand. AddressSanitizer's step is the longest, at 575 s, and one shard of its scenarios takes 320 s.
With a cold cache, clang-tidy needs about 14 minutes of CPU time for `fixed_bytes_test.cc` alone. With a fifth of its results cached, `make lint` took 34 minutes with 24 jobs on a busy machine.
A whole cold run on an idle machine is still unmeasured.

## Races in the cluster tests

Of seven runs of the whole suite, three passed. The other four failed in four different tests, each for its own reason: [OPS-81](bugs/OPS-81.md), [a slow search for dead connections](bugs/SVC-10.md),
two equal timeouts of a stalled download, and the following. Six of the runs were on a saturated machine, and only the idle one showed it.

A test killed a monitor and a node about 0.2 s after its cluster had started. The leader had not recorded the new nodes as witnesses yet, so `pool set` needed all six, and exited with 5 as documented.
Directly after a start, 2 of 4 attempts failed that way, and none of 12 after 0.5 s or more. The fixture first slept for 0.6 s, which a slower machine could exceed. It now waits for
`reckon_cluster_witnesses_confirmed`. On a saturated machine, 20 attempts passed with that wait and 20 without any, so that comparison shows nothing.

## A search for further races

Eight runs of the whole suite, at commits from 862ef16a to c0bbc76e and a load average of 45 to 320, all passed. None was on an idle machine. So did 513 repetitions of the tests with random faults, splits or
real time, and 233 of those with quotas and full disks, 78 of them on tmpfs. Repetition thus found nothing. Changing the timing did:

| Experiment | Result |
|---|---|
| Record each wait's share of its timeout | The longest took 57 of 120 s, in `test_reset_of_a_child*[coded]`. It waits for the poll of the slot tables, which a timer starts within 60 s on a machine of any speed. The next, 45 s, also counts shards after a split. |
| Record the stalls that `test_lasting_faults.py` bounds | At most 2.0 s, of 5 |
| Stall one node of each local cluster until it is marked slow | Of about 90 tests with a mark, two failed, as the manual predicts: replica sets changed, and status warned. They, and the tests that count shards after overwrites, now use `NO_STALL_MARKS`. In the eight runs, CPU stalls marked a node only in `test_slow_nodes.py`. |
| Sleep for 0.8 s after each command that changes the cluster | One test ran `node lost` once status named the node as needed, which can precede its being marked down. It now waits for both. |
| The same with 0 to 2 s, at a load average of about 200 | A client crashed after a failed allocation: [CLIENT-53](bugs/CLIENT-53.md). The delays played no part in that. |

The first run on an idle machine then failed in `test_disk_use_follows_the_live_data_after_ten_overwrites`, with 1.506 times the data in a node's files. It killed the nodes as soon as their metric was
below 1.5, and measured during the next compaction step. For its 41 MiB, [the bound](../docs/formats.md#space) is 1.66. It now also waits until that node's files have not changed for 2 s, and keeps its assertion.
Waiting for a metric of 1.25 instead did not end within 55 s in 2 of 24 runs.
