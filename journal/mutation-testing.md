# Scripted interleavings and mutations

A random campaign shows that nothing failed, not that a given rule was ever needed. Each rule
therefore has a script that forces its interleaving, and a patch that removes it.

| Option | Why not |
|---|---|
| Switches in the product that disable a rule | Unsafe code paths ship, and clutter the protocol code |
| A mutation tool that flips operators | Thousands of rebuilds, and a rule is rarely one operator |
| Patches without context lines (chosen) | A patch breaks when its own line changes; the `mutation_patches` test reports that |

Scripts send requests to one chosen node. Through the client library, a retry or a hedge to another
member would hide the stale answer that the script is looking for.

## What the first run found

41 of 42 mutations were detected. The survivor removed [rule
S6](../docs/guarantees.md#safety-rules), and the script was at fault: it put
the old disk on the primary, as the rule's own example does. A primary reads the record before it
seals itself, which already discards its old entries. The rule matters only on another member. With
that corrected, and three mutations added for reads during peering, all 45 are detected.

Running each script under 64 seeds found two that passed by timing. One of them shows that
`max_range_count` is a soft limit: a member that fails again within milliseconds of each activation
gains ranges faster than it closes gaps (up to 9 with a limit of 3).

## Fuzzing

Two minutes for each target under ASan and UBSan found no fault in the product: 0.8 to 11 million
inputs for each decoder, but only several thousand for `client_request_fuzzer`, which starts a cluster
for each. Writing its generator did show that a delete could carry 1 MiB of data past the full-disk
check. The decoder now rejects such a delete.

## Review of the corrected scripts

A model that did not write these scripts read them against their rules.

| Script | Result |
|---|---|
| S6 | Stricter than before. It asserts that the restored log is the longer one, and that the acknowledged value wins. |
| S8 | As strict as the rule. It asserts both preconditions: the old entry is pending, and a later activation's end covers its sequence number. |
| `Expansion` | Stricter: every earlier assertion remains, and every member must return each value. The counted read-through may now come from that last step instead of a partition. |
| `RangeLimit` | Weaker than the rule "records stay bounded under flapping". Its limits are unchanged, but it now assumes that each activation lasts 50 ms. No test bounds the ranges under faster flapping. |

## The hang limit of the client library test

Under TSan on an overloaded machine the test once exceeded its total limit of 120 s, with correct
results. That limit measured speed, so it now applies to 120 s without progress. A model that did not
write the change read it: the faults, workload, assertions and call timeouts are the same, and the
program's output is finite, so a hang still fails.

## The run before release 0.4

Of 276 mutations at commit 3ee2745, 267 were detected. Each of the nine survivors is detected again; the others were not run a second time.

| Mutation | Why it survived | Change |
|---|---|---|
| `expired-datagram-executes` | The cluster clock no longer runs from 0. | The fixture sets it. |
| `host-keeps-two-rack-labels` | Concurrent registrations are now refused. | A test with a stopped node. |
| `ingested-rows-are-not-verified` | The check of file ids rejects the substituted file first. | A test with intact files. |
| `one-corrupt-marker-ends-an-upload` | Every read now tries the other holders. | The patch bypasses both. |
| `outage-renews-a-missed-lease` | A second condition covers that scenario. | A test in which only a minority knows the later leader. |
| `rebuild-accepts-an-unreported-activation` | The command also refuses a pg that no node reports. | The test checks the reason. |
| `request-floor-from-wall-clock` | Request rows now outlast a step of the cluster time. | The test also sends an unexecuted request from before the step. |
| `self-copy-restores-old-content` | The patch only added a line, by its number, and so had drifted behind the return. | It names the preceding line. |
| `stage-requires-recorded-floor` | At feature level 4 a stage fetches no request rows. | The test also runs at level 3. |

## The run before release 0.5

Of 445 mutations at dd961bf7, 437 were detected. The other eight were detected after the changes below. Then 158 ran again at c6fcb0ab or 9c283e20, among them all whose
patch or source file had changed, and the one new mutation was detected at 6f3b2b14.

`run.sh` recompiles a unity batch twice for each patch. This run instead compiled the patched file alone at `-O0`, and linked it before its batch, which was built with
`-fsemantic-interposition`. The control was the same link without the patch. For a header, it compiled the callers. All 445 took 40 minutes with five jobs.

| Mutation | Why it was not detected | Change |
|---|---|---|
| `lost-split-drops-the-children` | It only added lines, by their number, and no longer compiled. | It replaces a line, and `check_patches.sh` requires that of every hunk. |
| `restored-entries-pin-no-segment`, `shard-digest-overtakes-drop` | `patch` found the same text in another function. | Corrected, as were two others that still hit the right line by chance. Nothing prevents a recurrence. |
| `shard-request-raises-no-drop-fence` | A fence of 0 also made the node ask the primary before the drop. | The patch sets it to 1. |
| `lost-holder-is-released-for-placeholder` | Since MON-80, a released store keeps its set. | The test checks that the slot stays unverified. |
| `split-store-joins-the-parent` | The store's requests are refused even if it has joined. | The test counts its assigned pgs. |
| `minority-monitor-is-current` | The clients of the scenario now find the majority without that rule. | A unit test of the choice of a relay |
| `stage-requires-recorded-floor` | Its test at feature level 3 was removed with that level. | A test in which the stage carries the request rows |

`shard-digest-overtakes-drop` was detected in only one of two runs. Its test needed a RocksDB row that was not cached after a restart. It now runs on the simulated disk, with an index that delays each prefetch.
`tracker-ignores-depleted-zones` needs `RC_PARAMS=noshrink=1`, or its test runs for over 15 minutes.
