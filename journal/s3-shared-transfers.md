# Sharing the transfer of a hot object

Thousands of viewers ask for the newest segment within the same second. Each request would read the
same megabytes from the same three nodes.

Plain request coalescing is wrong. A transfer starts, a write is acknowledged, and a second reader
joins the transfer: it gets the old version although it began after the write, which breaks P4. A cache
with a lifetime has the same fault.

| Option | Consequence |
|---|---|
| Join only a transfer that has not started | No revalidation, but a hot object is transferred continuously, and each reader waits for up to two transfers. |
| Cache 1 MiB blocks by version | Also serves ranges and huge objects. Every block read repeats the manifest read, and every request needs a stat first. |
| Join any transfer, and stat concurrently (chosen) | The first reader makes one request, as without sharing. Each other reader makes one stat, and uses the shared bytes only if the versions are equal. |

The stat is the linearization point. On a mismatch the first reader to notice starts the next transfer,
and the others join it. After two mismatches a reader reads by itself, so a rapidly rewritten object
cannot starve it.

Only the last option was built. In the test, 32 reads on 16 connections of each new version of a 4 MiB
object cause exactly one transfer. Ranges and objects above 32 MiB are not shared. A shared object is
read completely before its first byte is sent.
