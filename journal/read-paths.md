# Leases against confirmation, and any replica against the primary

Both alternatives are simpler than the default: confirmation needs no clock, and reading from the
primary needs no watermark queries or hedging. Each was built as a switch and run once, on a quiet
32-core machine, with `benchmarks/scale/run.sh`.

| Scenario | Default | `--set node.read_leases=false` | `--bench=--primary-reads` |
|---|---|---|---|
| `hot-key`: gets/s | 424,000 | 353,000 | 158,000 |
| `stall pause --nodes 24 --pgs 1024 --duration 6`: read p50 | 0.23 ms | 0.57 ms | 0.32 ms |
| The same: read p99 | 0.57 ms | 227 ms | 532 ms |
| The same: longest read | 45 ms | 974 ms | 678 ms |
| The same: CPU of each node | 10.9% | 21.2% | 12.6% |

Confirmation is cheap on one hot key, where hundreds of reads share a round. With reads spread over
pgs nothing is shared, and it doubles the nodes' CPU. Worse, one paused member stalls the reads on
all three, so hedging cannot help. Leases stay the default. The switch remains for machines whose
clock can stop.

Primary reads lost on every measure. They remain only as a flag of `reckon bench`.
