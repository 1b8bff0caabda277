# SVC-35: a failover of hundreds of pgs on slow disks misses P9

**Found by.** Scripting seed 7741479 of `--lasting-faults 12`, which missed P9 at ac5d380b with a peering window of 1 and disk writes of about 500 ms.

**Symptom.** One of four nodes crashes, and a client starts one put to each pg. Every put succeeds, but with many pgs the last takes over 5 s.
P9 covers 512 pgs, and has no condition on the disks' latency. These are simulated seconds until the last put succeeds, with seed 1 on the product code of 30a01107.

| Durable write | Setting | 32 pgs | 128 | 256 | 512 |
|---|---|---|---|---|---|
| 500 ms | Defaults | 3.0 | 3.0 | **5.01** | **10.0** |
| 500 ms | Peering window of 1, which only the simulator sets | 7.0 | | | |
| 500 ms | No crash | 1.0 | 1.0 | 1.0 | 1.0 |
| 500 ms | 16 nodes | 2.3 | 2.0 | 3.0 | 4.0 |
| 200 ms | Defaults | 1.0 | 1.4 | 2.6 | **7.4** |
| 100 ms | Defaults | 0.7 | 0.9 | 1.1 | 1.3 |

**Cause.** Two limits each suffice for the miss.

- The client sends only ten puts a second from 1.5 s to 7.5 s, which is the rate of a closed write window. Why the window stays closed was not traced.
- A peering attempt holds its permit of `urgent_window` during the members' durable writes, and that window starts at 32 and can fall to 16.

| 512 pgs, 500 ms | Default peering window | Peering window of 512 |
|---|---|---|
| One client | 10.0 | 10.0 |
| The same puts from 64 clients | 6.0 | 2.5 |

**State.** Open. The simulated disks run any number of writes in parallel, so these figures do not show that larger windows would help real disks.

**Tests.** `SlowDiskFailover.MeetsP9With512Pgs` is an expected failure. The other two cases of that suite assert the results with 32 pgs.
