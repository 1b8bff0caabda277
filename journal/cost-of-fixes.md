# What the fixes of 0.4 cost

Each entry in [bugs/](bugs/README.md) has its own cost. This one collects those that most users meet. Nothing was tuned.

## Speed

Commits 828332e and 6aa583e ran alternately, four times each, on an otherwise idle guest with 32 AMD EPYC cores. Each run has a new
default cluster on loopback, with encryption, durable writes and cached reads. Steal was under 0.1%.

```sh
reckon cluster start --dir DIRECTORY
for workload in get put video; do reckon bench --workload $workload --concurrency 768 --duration 8s; done
```

| 1,000 operations a second | 0.3 | 0.4 | Ratio of the medians |
|---|---|---|---|
| `get` | 661, 802, 829, 779 | 611, 816, 723, 743 | 0.93 |
| `put` | 72, 82, 81, 75 | 66, 83, 77, 79 | 1.01 |
| `video` | 224, 251, 259, 260 | 253, 259, 233, 219 | 0.95 |

No operation failed, and each median is inside the range of 0.3. The read p99 of `video` was 11.1 to 11.6 ms, against 10.2 to 11.6. Its write p99
was 23, 25, 51 and 92 ms, against 25 to 33; the cause of the two high values was not examined.

Not measured: each part of a multipart upload takes two more small writes ([REC-7](bugs/REC-7.md)), and a full or damaged store reads a segment
twice to compact it ([REC-34](bugs/REC-34.md)).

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

## Under faults

In one run of 1e24f80, 600 nodes on one machine served 5,000 operations a second from 1,000 independent clients. A rack flapped for 60 s, and
then every process was killed and restarted. Of 665,245 operations none failed or was wrong, and the recorded history, with a final read of
70,236 keys, had no violation. The p99 was 3.5 s, restart included.

## Formats

`tests/unit/formats/level-4.txt` has each message and record that 0.4 adds or extends. After `cluster finalize`, a cluster cannot return to 0.3.
