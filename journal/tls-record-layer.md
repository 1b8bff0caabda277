# TLS records outside OpenSSL

## Problem

OpenSSL 3.0 was 19% of a node's time for cached 4 KiB gets. Its AES-GCM does not use the vector AES
instructions, each record passes through named parameters and two copies, and a connection keeps
its handshake state for life.

## Options

| Option | Assessment |
|---|---|
| Kernel TLS | The test kernel lacks it |
| Larger records | Records already have the maximum of 16 KiB |
| An OpenSSL provider over a faster AES-GCM | Not built: about as much code, and it leaves the copies and the memory |
| A record layer of our own after OpenSSL's handshake | Chosen, in commit 102dd6b |

This departs from the design's "no cryptography of our own". The handshake and key derivation are
still OpenSSL's, and AES-GCM is intel-ipsec-mb's (OpenSSL's on other architectures). Ours are the
record header, the nonce counter, the tag comparison and KeyUpdate: about 150 lines. The wire format
is unchanged. Unit tests use OpenSSL as the peer, with key updates, padding and arbitrary
fragmentation, and refuse changed, repeated, skipped and reflected records.

## Review against RFC 8446

A model that did not write the code read it against sections 4.6.3, 5 and 6. No person has audited it.

| Subject | Finding |
|---|---|
| Nonces, sequence numbers, associated data, padding, size limits | Correct |
| Key usage limit | Correct (a new key after 2^22 records), but no test reached it |
| Key erasure | The derived AES key and the IV were left in memory. Fixed |
| Alerts | None was sent on an invalid record, and a received one was reported as an unexpected record. Fixed |
| KeyUpdate | Unlimited: any client key could put 2,400 into one 64 KiB read, each costing three key derivations on the event loop. Now 8 per read |

Two departures remain. No `close_notify` is sent: frames carry their length, so a truncated stream
delivers nothing wrong, and it would cost a write for each evicted connection. A KeyUpdate split over
several records is refused; Reckon never sends one.

`tls_record_fuzzer` builds authentic records with arbitrary content, because random bytes never pass
the tag check.

## Gain

That commit against the build before it, three alternating runs on a busy machine whose CPU has
AVX-512 and VAES:

| | OpenSSL's records | Ours |
|---|---|---|
| `get-cached`, node CPU in us | 15.2, 15.1, 15.7 | 12.5, 12.0, 13.1 |
| `get-cached`, client CPU | 12.3, 10.5, 11.6 | 9.5, 8.9, 8.2 |
| `unbatched-500`, node CPU | 46.3, 45.3, 46.6 | 35.5, 34.0, 37.5 |
| `unbatched-500`, client CPU | 48.6, 48.2, 47.2 | 37.4, 35.7, 38.4 |
| Node memory per connection, at 6,000 connections, one run | 14.1 KiB | 6.6 KiB |

The gain is smaller without AVX-512. On a Zen 3, this and the changes in `data-path.md` together
took 14.4 us to 12.1 us, and the choice of AES-GCM alone was 13.7 us against 12.7 us in one run.

The cached get targets are missed with or without it. It stays because production traffic is
unbatched, where it saves the most. The library adds 3.5 MiB of shared pages to a node's resident
size, and 0.6 ms to a process's first connection.

## Measured again for release 0.2

The layer was to be deleted unless it saves 10% of the CPU time of small or real sizes. GnuTLS now runs
the handshake ([resumed-connections.md](resumed-connections.md)). `tls_benchmark` gives the CPU time of
both ends in us, over three interleaved runs on a busy machine with VAES. wolfSSL had a separate probe.

| Library | X25519 handshake | Without key exchange | 4 KiB | 128 KiB | Memory of one end |
|---|---|---|---|---|---|
| OpenSSL 3.0 | 512 to 515 | Not measured | 6.2 to 6.6 | 141 to 157 | 14 KiB (above) |
| wolfSSL 5.5, as Debian builds it | 327 to 515 | 162 to 175 | 57 to 79 | | |
| GnuTLS 3.7 | 337 to 340 | | 4.9 to 5.5 | 134 to 146 | 10.3 kB |
| GnuTLS and our records | 354 to 365 | 122 to 129 | 1.1 to 1.2 | 30 to 34 | 2.4 kB |

For small objects the layer saves 5 us, about 1% of an operation with independent clients. For
`video-real` on loopback, an operation moved 470 to 600 KiB for 1,430 to 1,660 us of CPU in the client
and three nodes. By the table, GnuTLS's records would add 400 to 500 us before replication, so the layer
saves over 20%, and stays. That share is computed; no cluster ran with GnuTLS's records.

AES-GCM is now selected by `init_mb_mgr_auto()`, because the header declares no VAES function. That
restores the cost that [process-footprint.md](process-footprint.md) had removed, and adds 9 MB to the
program.
