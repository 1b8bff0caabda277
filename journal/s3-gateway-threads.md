# Threads and I/O of the S3 gateway

## One loop for HTTP and the cluster

Beast's streams need an Asio loop, and `reckon::Client` has its own. Together they would move each
request between threads twice. Instead each worker runs a `ClientCore` and its HTTP sockets on one
`EventLoop`. Beast supplies the parser, which does no I/O, and OpenSSL works on the socket. The cost is
`ClientSocket`, about 200 lines. The Asio variant was not built, so the gain is not measured.

## Profiles

These were taken on a 32-core machine with a load average near 100 from other work. The shares of the
gateway's CPU time repeated well; the throughputs are only indicative.

| Load | Largest shares |
|---|---|
| 4 KiB get | kernel 44% (one `recv` and one `send` for each HTTP request, plus the cluster's), Reckon and Beast 22% (no function above 1%), libc 18% (mostly malloc), libcrypto 11% |
| 1 MiB get | kernel 68%, libcrypto 14% |
| 1 MiB put | libcrypto 52% (the ETag's MD5 and the cluster's TLS), kernel 32% |

Caching the signing key, which saves four of five HMACs, reduced libcrypto in the 4 KiB get from 10.8,
11.0 and 11.2% to 6.3, 6.2 and 6.3% in three alternating runs.

One run of `benchmarks.gateway.compare` on 8 of those shared cores, before that change:

| Load | radosgw, ops/s | Reckon, ops/s | radosgw, gateway CPU | Reckon, gateway CPU |
|---|---|---|---|---|
| 4 KiB get | 1,957 | 25,390 | 1,013 us | 61 us |
| 4 KiB put | 893 | 11,705 | 1,172 us | 91 us |
| 1 MiB get | 1,101 | 1,610 | 1,847 us | 878 us |
| 1 MiB put | 208 | 319 | 4,712 us | 3,715 us |

## What real clients needed

- Answering `?tagging` with NotImplemented broke `aws s3 mv` above 8 MiB, because the CLI reads the tags
  before a multipart copy. GetObjectTagging now returns the empty set, which is true.
- ffmpeg does not wait for the response to a chunked PUT. So a connection executes pipelined requests
  strictly in order, and finishes those that it has received even if the client has gone.

## A thread without a map

Each thread's client first fetched its map lazily. With every monitor down, a thread that had served no
request then answered 503 while the others served. The test missed this twice: it used one connection,
and it left one monitor alive, which still hands out maps. Threads now fetch the map when they start.

## Against MinIO and SeaweedFS

The load generator had 8 threads and took 557 us for a get of 667 kB, which limited it to 14,000 a second.
It now has 16, and compares each read in the receive buffer: 312 us against this gateway and 397 against
MinIO. In single runs of 4 to 6 s, that took MinIO from 10,208 to 10,774 gets/s and the gateway from 11,085
to 13,265. With 16 and 32 threads the gateway reached 14,566 and 14,464. The default stayed at 8, because each
thread has its own connections to every node.

SeaweedFS 4.18 wrote only 394 kB to the disk for each put of 667 kB with three replicas, although its bucket
had `fs.configure -fsync`. Under `strace`, its processes made no sync call for 100 S3 puts. For 20 puts
through its filer's HTTP interface they made 20, one for the three replicas of each. Its S3 puts are
therefore not durable when they are acknowledged.

## Sixteen threads

Once [a get cost the nodes less](send-size.md), the gateway's eight threads were each 100% busy while 12 of 32 vCPUs
were idle. Two alternating runs of 2 s on Zen 3, with gets of 667 kB:

| Option | Gets/s | p99, ms |
|---|---|---|
| 8 threads | 14,196, 13,770 | 14, 14 |
| `MSG_MORE` for the response's head | 14,211, 14,274 | 14, 14 |
| `SO_RCVLOWAT` of 256 KiB on connections to the nodes | 14,234, 14,523 | 14, 14 |
| A transfer thread for every large frame | 13,332, 14,160 | 13, 12 |
| 16 threads (chosen) | 16,822, 17,346 | 10, 10 |

The cost is twice as many connections to the nodes, on machines with 16 or more cores.
