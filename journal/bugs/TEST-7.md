# TEST-7: two seeds did not converge

Found among 40,000 new seeds of release 0.3. Both replay there.

| Seed | Cause | Fix |
|---|---|---|
| 7037922 | An upload marker remained. By the tester's trace, the test had listed the leftover uploads in a read-only activation, and an unacknowledged marker committed afterwards. | The test removes leftovers after convergence. |
| 7038637 | Recovery was still copying a page of 1.5 KB every 2.4 s when the 10 minutes ended, because the seed adds 300 ms to each bulk frame. | A page doubles, up to 2 MiB, while round trips of 100 ms or more determine its duration (`HighLatencyRecovery.EnlargesItsPages`). Extending the timeout for each copied page loosened the limit, and was reverted. |

The seeds give other runs on the current code, so the fix could not be shown on them.
