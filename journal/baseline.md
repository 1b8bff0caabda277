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

[early-performance.md](early-performance.md#against-the-baseline-commit) compares this commit with the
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

## Cost of the correctness work after release 0.1

Release 0.1 (b0c6e27) alternated three times with b01a242, without a warm-up, on an otherwise idle
32-core AMD EPYC guest with one ext4 disk. Each run had a new cluster of 3 monitors and 6 nodes.

```sh
make build
build/reckon cluster start --dir /tmp/baseline
run_bench() { build/reckon bench --config /tmp/baseline/admin.toml --json --duration 8s "$@"; }
run_bench --workload get --objects 20000 --clients 256 --concurrency 256
run_bench --workload put --clients 256 --concurrency 256
run_bench --workload video --objects 20000 --clients 256 --concurrency 256
run_bench --workload get --objects 500 --size 1MiB --clients 64 --concurrency 64
run_bench --workload put --size 1MiB --clients 64 --concurrency 64
build/reckon cluster stop --dir /tmp/baseline && rm -r /tmp/baseline && sync -f /tmp
```

Median ops/s, with the range. No request failed, and no reply was wrong.

| Workload | b0c6e27 | b01a242 | Ratio of the medians | Ratio in each pair of runs |
|---|---|---|---|---|
| 4 KiB `get` | 528,479 (379,389-537,918) | 475,657 (460,566-609,646) | 0.90 | 1.21, 0.90, 1.13 |
| 4 KiB `put` | 36,276 (36,180-57,288) | 44,056 (40,568-63,702) | 1.21 | 1.12, 1.22, 1.11 |
| `video` | 154,116 (109,944-243,532) | 205,943 (187,426-249,374) | 1.34 | 1.70, 1.34, 1.02 |
| 1 MiB `get` | 3,186 (3,150-3,828) | 3,523 (2,932-3,776) | 1.11 | 0.93, 1.11, 0.99 |
| 1 MiB `put` | 409 (367-426) | 270 (240-364) | **0.66** | 0.99, 0.63, 0.59 |

- 1 MiB puts regressed: every run of b01a242 is below every run of b0c6e27, and its slowest had
  almost no CPU steal. This measurement does not identify the cause.
- The other ranges overlap, so they show neither a loss nor a gain. CPU steal reached 13% and mostly
  fell from run to run, which favors b01a242, the second of each pair.
- The load generator limits both `get` workloads. Its CPU time per operation times the rate is 3.4 to
  4.0 cores for its 4 threads at 4 KiB, and 0.87 to 0.99 for its one thread at 1 MiB. These rows
  would not reveal a moderate loss in the nodes, and are not comparable with `early-performance.md`.

Every run follows, in order of execution within each workload. CPU steal is from `/proc/stat`, and
includes the preload.

| Workload | Run | Commit | ops/s | Read p99, ms | Write p99, ms | Retries | Generator CPU, us/op | CPU steal, % |
|---|---|---|---|---|---|---|---|---|
| 4 KiB `get` | 1 | b0c6e27 | 379,389 | 5.57 | | 0 | 9.0 | 4.80 |
| 4 KiB `get` | 1 | b01a242 | 460,566 | 1.25 | | 0 | 8.6 | 0.88 |
| 4 KiB `get` | 2 | b0c6e27 | 528,479 | 0.95 | | 0 | 7.5 | 0.73 |
| 4 KiB `get` | 2 | b01a242 | 475,657 | 1.09 | | 0 | 8.3 | 0.65 |
| 4 KiB `get` | 3 | b0c6e27 | 537,918 | 0.93 | | 0 | 7.4 | 0.52 |
| 4 KiB `get` | 3 | b01a242 | 609,646 | 0.98 | | 0 | 6.6 | 0.02 |
| 4 KiB `put` | 1 | b0c6e27 | 36,276 | | 20.7 | 0 | 27.6 | 8.10 |
| 4 KiB `put` | 1 | b01a242 | 40,568 | | 17.7 | 0 | 26.6 | 6.67 |
| 4 KiB `put` | 2 | b0c6e27 | 36,180 | | 28.4 | 0 | 27.8 | 8.76 |
| 4 KiB `put` | 2 | b01a242 | 44,056 | | 17.4 | 0 | 25.9 | 5.82 |
| 4 KiB `put` | 3 | b0c6e27 | 57,288 | | 12.5 | 0 | 21.7 | 2.29 |
| 4 KiB `put` | 3 | b01a242 | 63,702 | | 14.2 | 0 | 23.3 | 0.21 |
| `video` | 1 | b0c6e27 | 109,944 | 12.2 | 44.5 | 0 | 21.4 | 13.17 |
| `video` | 1 | b01a242 | 187,426 | 4.16 | 20.0 | 0 | 19.8 | 6.19 |
| `video` | 2 | b0c6e27 | 154,116 | 7.49 | 28.4 | 0 | 19.7 | 9.98 |
| `video` | 2 | b01a242 | 205,943 | 3.65 | 18.4 | 0 | 18.5 | 5.35 |
| `video` | 3 | b0c6e27 | 243,532 | 2.75 | 13.1 | 0 | 16.2 | 3.04 |
| `video` | 3 | b01a242 | 249,374 | 2.82 | 9.6 | 0 | 16.0 | 1.16 |
| 1 MiB `get` | 1 | b0c6e27 | 3,150 | 99 | | 0 | 282 | 5.43 |
| 1 MiB `get` | 1 | b01a242 | 2,932 | 98 | | 0 | 297 | 5.42 |
| 1 MiB `get` | 2 | b0c6e27 | 3,186 | 100 | | 0 | 284 | 4.65 |
| 1 MiB `get` | 2 | b01a242 | 3,523 | 85 | | 0 | 261 | 4.25 |
| 1 MiB `get` | 3 | b0c6e27 | 3,828 | 70 | | 0 | 251 | 2.70 |
| 1 MiB `get` | 3 | b01a242 | 3,776 | 88 | | 0 | 262 | 0.67 |
| 1 MiB `put` | 1 | b0c6e27 | 367 | | 1,851 | 14 | 310 | 1.55 |
| 1 MiB `put` | 1 | b01a242 | 364 | | 1,868 | 21 | 328 | 4.20 |
| 1 MiB `put` | 2 | b0c6e27 | 426 | | 1,180 | 0 | 300 | 2.12 |
| 1 MiB `put` | 2 | b01a242 | 270 | | 1,343 | 0 | 358 | 3.19 |
| 1 MiB `put` | 3 | b0c6e27 | 409 | | 1,196 | 0 | 297 | 0.47 |
| 1 MiB `put` | 3 | b01a242 | 240 | | 2,130 | 37 | 348 | 0.06 |

The loss for 1 MiB puts did not recur on another 32-core machine. Three alternating runs of 6 s, each on
a new cluster, gave 217, 237 and 236 puts a second for release 0.1, and 229, 257 and 232 at 21c0357. That
disk was slower, and no other workload preceded the puts, so the loss above remains unexplained.
