# The CPU time of a put and a get in the gateway

## Problem

A put of 667 kB cost the gateway 5 to 8 times its counted limit. Profiles on a busy Zen 5 guest, in us for each MiB:

| Load | MD5 | Copy in user space | Socket copy and zeroing | TCP | Hand-offs | Cipher | Rest | Total |
|---|---|---|---|---|---|---|---|---|
| Put, release 0.4 | 1,269 | 253 | 176 | 514 | 589 | 89 | 954 | 3,844 |
| Put, with the first two changes below | 305 | 79 | 142 | 320 | 201 | 41 | 525 | 1,613 |
| Get, release 0.4 | | 20 | 245 | 257 | 63 | 57 | 167 | 809 |

## Changes

| Change | What it does |
|---|---|
| [MD5 in vector lanes](s3-checksums.md#multi-buffer-md5) | About 1,000 us less for each MiB in that profile |
| A body of known size is received in its piece | 5 reads instead of 21, and one copy less. The last byte still passes through the parser's buffer, because that read tells the write ordering whether a request follows. |
| The cache takes up to half of the memory limit, and shrinks for transfers | Fewer gets reach a node. This is the whole gain for gets, and depends on the working set. |

## Not built

| Option | Why not |
|---|---|
| `sendfile` from the cache | A loopback probe gave 477 us for each MiB against 470, and more than doubled the receiver's time. A hit is now little but its `send`. |
| intel-ipsec-mb for HTTPS | It would save about 230 us for each MiB, but OpenSSL takes a foreign cipher only as a provider, which we would have to write and keep correct. |
