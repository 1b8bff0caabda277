# OPS-1: `node lost`, `replace`, `drain` and `remove` gave up the last intact copy

**Found by** the model testers of replication and of upgrades. Each command exited 0 although the other copies were
corrupt or truncated, or the last one was in the node's quarantine.

**Cause.** The commands trusted the pg records, which say what a store once had, and looked only at a node's current
store.

**Fix.** `survey_copies()` asks each remaining holder for its replicas, and reduces the records to what is intact. A
silent holder is no copy. A node's former stores count as its own. The commit is refused if a surveyed node has
restarted. `ok-to-stop` uses the same survey. `--accept-data-loss` lets an operator give up a disk that is really gone.

**Failed attempt.** The first version discarded a holder with any defect. Simulator seed 1639 showed a former member
that lacked two entries which another node had, so `node lost` was refused for good. Holders now keep their intact
ranges. A tester then found that one listed corrupt key hid a store's unlisted ones.

**Also checked.** A quarantine is removed only after a new member has copied, and so verified, the data.

**Cost.** One request to each holder for every 512 pgs, and a refusal if one takes over 600 ms. A node of 0.3 cannot
answer, so it counts unless its heartbeat reports corruption. Corruption that no read or scrub has found is not seen.

**Tests.** `Retirement.CorruptCopyDoesNotCount`, `TruncatedLogDoesNotCount`, `FormerStore...` and `FormerMember...`.
