# One packet for each send

## Problem

In a profile of cached 1 MiB gets, 17% of a node's time was in `tcp_write_xmit` starting a timer, and in that
timer's interrupt. The cipher was 12%. [bulk-throughput.md](bulk-throughput.md) had seen this, and had taken it
for a property of the machine, which uses BBR without the `fq` queueing discipline.

It was a property of our sends. TCP hands the device packets of up to 64 KiB, so a send of 128 KiB and its
record overhead was three packets. When TCP paces, the first leaves at once, and each further one waits a few
microseconds for a timer. If each send is one packet, encrypting the next takes longer than that wait.

## Options

Node CPU time for a cached get of 1 MiB in us, on six nodes with 96 gets in flight. Each figure is one run of
2 s, and the options alternated. Other tenants disturbed both machines, so rates were not comparable.

| Option | Zen 3 | Zen 5 |
|---|---|---|
| Sends of 128 KiB | 1,622, 1,717 | 584, 584 |
| CUBIC instead of BBR | 1,481, 1,359 | |
| Sends of 65,000 bytes (chosen; 65,300 on Zen 3) | 1,344, 1,369 | 463, 444 |
| Sends of 48 KiB | | 478, 497 |
| The chosen size, and CUBIC | 1,344, 1,312 | 469, 463 |
| The chosen size, and `TCP_NOTSENT_LOWAT` of 128 KiB | | 516, 505 |
| The chosen size, and the cipher reads the object instead of a copy | 1,288, 1,283 | 466, 495 |

With the chosen size the congestion control no longer matters, so Reckon keeps the administrator's choice. The
client's CPU time did not change. A machine that does not pace, or paces in `fq`, has no such timers to save.

The cipher without a copy was built for the third time, and dropped again. It needs the library's streaming
interface and a zero-filled output, and on Zen 5 a record of 16 KiB then takes 1.25 us against 0.88.

Encrypting a MiB that is not in the CPU's caches takes 150 us from ordinary pages and 87 us from huge pages, so
we expected a gain from huge pages for the record cache. In the cluster, `MALLOC_CONF=thp:always` gave 492 and
505 us against 461 and 513.

## HTTPS

The gateway had the opposite fault: OpenSSL sent each record of 16 KiB by itself, so a get of 667 kB was 41 system
calls and packets. A write of several records now passes through a buffer of the same 65,000 bytes, which exists
only during that write. With eight `curl` processes on Zen 5, the gateway's CPU time for such a get fell from
819, 738 and 794 us to 622, 622 and 564 us in alternating runs.

## What remains

Afterwards, 9,946 cached gets a second kept 26 of the Zen 3 guest's 32 vCPUs busy. Its profile, in us for each MiB:

| Work | Nodes | Load generator |
|---|---|---|
| AES-GCM | 400 | 540 |
| The copy into or out of the socket | 240 | 180 |
| The copy before or after the cipher | 185 | 50 |
| The checksum; the comparison with the expected content | 160 | 175 |
| The rest, mostly TCP; no other function exceeds 20 | 375 | 200 |

Each pass over the bytes misses the CPU's caches. Two runs of 2 s each found nothing further:

| Option | Gets/s | Node CPU, us | Generator CPU, us |
|---|---|---|---|
| None | 8,759, 9,294 | 1,431, 1,417 | 1,202, 1,180 |
| `SO_RCVLOWAT` of 128 KiB inside a large frame | 8,694, 9,486 | 1,391, 1,414 | 1,174, 1,181 |
| A transfer thread after a read of 60,000 bytes, not 128 KiB | 9,143, 9,666 | 1,407, 1,377 | 1,170, 1,158 |
| One transfer thread instead of three; p99 52 ms instead of 34 | 9,162, 8,999 | 1,179, 1,220 | 952, 992 |
