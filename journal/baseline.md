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

[docs/performance.md](../docs/performance.md#against-the-baseline-commit) compares this commit with the
current one on an idle machine. Use those figures, not the table above.
[data-path.md](data-path.md) explains the gains.

## After the first tuning pass

Three alternating runs on another idle 32-core AMD EPYC guest, for 5 s per workload:

| Measure | d2aae50 | 8f03146 | Ratio |
|---|---|---|---|
| `get`, 1,000/s | 453 (399-485) | 556 (549-564) | 1.23 |
| Its p99, ms | 2.4 (2.4-2.5) | 2.1 (2.0-2.3) | 0.87 |
| `put`, 1,000/s | 57.6 (49.3-60.1) | 67.7 (65.9-68.2) | 1.18 |
| Its p99, ms | 11.6 (10.2-13.6) | 9.3 (9.3-9.5) | 0.80 |
| `video`, 1,000/s | 201 (184-209) | 263 (260-276) | 1.31 |
| Its read p99, ms | 3.8 (3.5-3.8) | 2.8 (2.7-2.9) | 0.72 |
| Its write p99, ms | 10.0 (9.7-10.9) | 9.1 (9.0-9.3) | 0.91 |

`video` at 400,000 ops/s, with 20,000 clients on 12 nodes, for 15 s:

| Commit | Run | ops/s | Read p50 / p99, ms | Write p50 / p99, ms | p99.9, ms |
|---|---|---|---|---|---|
| 8f03146 | 1 | 400,341 | 1.1 / 29 | 11 / 57 | 61 |
| 8f03146 | 2 | 400,121 | 1.2 / 34 | 12 / 59 | 70 |
| 8f03146 | 3 | 399,974 | 1.0 / 33 | 10 / 56 | 61 |
| d2aae50 | 1 | 399,899 | 4.7 / **56** | 27 / **116** | 117 |
| d2aae50 | 2 | 399,281 | 4.3 / **67** | 23 / **116** | 129 |
| d2aae50 | 3 | 399,447 | 4.3 / **54** | 23 / 94 | 101 |
| SLO | | | p99 of 50 | p99 of 100 | 500 |

## Lessons of the measurement at aea0bb6

- The ratio to Ceph's 4 KiB puts fell from 3.6 (88,000 against 24,300/s, Zen 3) to 2.1 (65,100 against
  30,800/s, Zen 5). The host, the warm-up and Ceph's cache settings all changed. Alternating runs on
  one host show a gain in Reckon's puts (`data-path.md`), so ratios from two hosts are not comparable.
- Loading 15 million objects, at 43,000 to 49,000/s, did not fit in the time allotted. We suspended the
  load, and ran the script's restart step on the 12.5 million that the cluster then had.
- `lifecycle rebuild --scale 0.04` at a load average of 76 served less than the offered 20,000 ops/s,
  and 2,871 and 12,188 operations failed, with a write p99 at the 10 s timeout. On the idle machine,
  with `--scale 0.5`, none failed.
