# Results: structure and the manual

Word counts are those of `wc -w`, with tables and code, at the commit that adds this file.

| Item | Required | Measured | 0.4 | Commit | Result |
|---|---|---|---|---|---|
| Fixtures | Written by 0.4 at level 4 | Two | None | bcfcdaa9 | Met |
| Code for running daemons of 0.2 and 0.3 | Deleted | Deleted. What remains reads their data, refuses them, or tracks a gateway without a lease. | About 30 branches, 9 fallbacks | See [upgrade-window](upgrade-window.md) | Met |
| `src/pg` | Divided, with a test of the layers | 12 subdirectories; `tests/layers` passes | 104 files in one | 48755742 | Met |
| Barrier, vote and conditional mutation | One function | `apply_confirmed_mutations`, or its two steps | Two | bcc8e7eb | Met |
| Member for background work | One function | `is_selected_member` | Three | bcc8e7eb | Met |
| Tolerated failures | One pure function | `assess_redundancy`. Its callers use the copies and the spare slots separately. | Three | 1fdf354a | Met |
| Space policy | One | [`store/space_policy.h`](full-disk.md#one-space-policy), pure, with 8 unit tests | Four rules for the reserve | 30f0ab0c | Met |
| `.ci/run` on 32 cores, warm | Under 25 minutes | 24 minutes as the [sum of one run's steps](ci-duration.md#release-05), before each cluster waited for its witnesses | 35 minutes | 8823ef63 | Met, with no margin |
| README | At most 900 words | 875 | 1,853 | | Met |
| Known issues | A page of their own; S3-4 and MON-6 as limits | [known-issues.md](../docs/known-issues.md) | In the README | | Met |
| `architecture.md` | At most 2,500 words | 2,459, and [timeouts.md](../docs/timeouts.md) | 4,300 | | Met |
| Earlier releases in `docs` | None named | One quoted error message. Pages name feature levels, and compare with commit 405c2df. | At least ten pages | | Met |
| Planning | A page with an example of 2 PB | [planning.md](../docs/planning.md) | None | 05831ddd | Met |
| `reckon bench merge` | Accepts start times that differ by a fraction of a second | `BenchResult.MergeRoundsStartTimesToTheNearestSecond` | Aborts | e6107c1f | Met |

**The manual as a whole is longer:** about 51,000 words in 27 pages, against 41,000 in 17. No figure was required for it. The growth is mostly erasure coding,
zones, splits, slow nodes, planning, and their formats and measurements.

The space policy keeps each class's share of the reserve, so it changes no decision. The flag `is_full` still travels in replies and heartbeats, and the files that
forward or report it remain.

After [their races](full-disk.md#races-in-the-tests) were removed, 34 tests of full disks and quotas passed 21 times of 21, two at a time, at a load average of 48 to 133.
Sixteen of those runs had the space policy. They were not repeated on an idle machine.
