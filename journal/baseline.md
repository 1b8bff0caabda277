# Baseline

Commit `d2aae50` is the baseline for later measurements. It is the first at which the acceptance
tests and `make demo` pass: it adds them. In a fresh clone of it, with a load average of 160 on 32
cores, all 16 cases of `pytest tests -k 'not random_faults'` passed. They cover a frozen map, a lost
reply, wiped nodes and monitors, a dead monitor majority, a restart of every process, and an added
node. The demo had no error and no wrong reply, and missed both SLOs (p99 of 207 ms for reads and
606 ms for writes).

## Command

```sh
make build
build/reckon cluster start --dir /tmp/baseline --monitors 3 --nodes 6
for workload in get put video; do
    build/reckon bench --config /tmp/baseline/admin.toml --workload $workload \
        --objects 20000 --clients 256 --concurrency 256 --duration 3s
done
build/reckon cluster stop --dir /tmp/baseline
```

## Figures

One run, on a virtual machine with 32 AMD EPYC cores and one disk, with cached reads. Other jobs kept
the load average at 32 to 35, so the figures are only indicative. No request failed.

| Workload | ops/s | Read p50 / p99 (ms) | Write p50 / p99 (ms) |
|---|---|---|---|
| `get` | 304,000 | 0.63 / 4.1 | |
| `put` | 21,600 | | 10.8 / 28.7 |
| `video` | 105,000 | 0.71 / 8.6 | 11.5 / 39.9 |

docs/performance.md has three runs of this commit and of `8f03146` on an idle machine:
[this command, for 5 s per workload](../docs/performance.md#against-the-baseline-commit) and
[`video` at 400,000 ops/s](../docs/performance.md#many-clients). Compare with those, not with the table
above. [data-path.md](data-path.md) explains the gains.
