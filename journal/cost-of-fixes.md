# What the fixes of 0.4 cost

Each entry in [bugs/](bugs/README.md) has its own cost. This one collects those that most users meet. Nothing was tuned.

## Speed

Commits 828332e and b0fb82f ran alternately, four times each, on an otherwise idle guest with 32 AMD EPYC cores. Each run has a new
default cluster on loopback, with encryption, durable writes and cached reads. Steal was under 0.1%, and a synced write of 4 KiB took 0.2 to 0.4 ms.

```sh
reckon cluster start --dir DIRECTORY
for workload in get put video; do reckon bench --workload $workload --concurrency 768 --duration 8s; done
```

| 1,000 operations a second | 0.3 | 0.4 | Ratio of the medians |
|---|---|---|---|
| `get` | 732, 657, 672, 682 | 804, 753, 657, 635 | 1.04 |
| `put` | 72, 75, 80, 76 | 78, 80, 74, 61 | 1.00 |
| `video` | 253, 254, 250, 253 | 240, 264, 221, 238 | 0.94 |

No operation failed. Only the median of `video` is outside the range of 0.3. Its read p99 was 10.4 to 13.6 ms, against 10.9 to 11.3.

## Availability

| What waits or fails | Why |
|---|---|
| Growth to five monitors waits for every node that is not lost. | [MON-6](bugs/MON-6.md) |
| Nodes exit beside monitors on outdated directories. | [MON-1](bugs/MON-1.md) |
| `key revoke` exits with 5 while a process that may serve is silent. | [KEY-1](bugs/KEY-1.md) |
| During a monitor outage, a wrong key gets `unavailable` at its timeout. | [KEY-20](bugs/KEY-20.md) |
| An S3 write whose order is unknown gets 503, as after a restart of all members of its pg. | [S3-4](bugs/S3-4.md) |
| A delete or conditional write waits up to 0.5 s for an earlier S3 write of its key. | [S3-10](bugs/S3-10.md) |
| Deletions by age are late until `cluster finalize`. | [TIME-2](bugs/TIME-2.md) |

## Formats

`tests/unit/formats/level-4.txt` has each message and record that 0.4 adds or extends. After `cluster finalize`, a cluster cannot return to 0.3.
