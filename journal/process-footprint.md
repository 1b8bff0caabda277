# Resident memory and start-up of the program

## Problem

An idle node among 1,000 was 30 MiB resident against a target of 20, and a command spent 17 ms
starting. `pmap` of a node in a cluster of 3 showed 27 MiB, of which 3.2 MiB was heap and stack.
The kernel maps at least 64 KiB around each fault in a file, so code that is executed once, at
scattered addresses, is nearly all resident.

## Changes

Each row adds to the one above. Memory is one node of 3. Times are the means of three alternating
batches of 25 runs on a quiet machine, whose speed varied between batches.

| Change | Resident, MiB | `--version`, ms | `stat`, ms |
|---|---|---|---|
| Before | 26.8 | 13.2, 11.1, 13.0 | 22.6, 19.4, 21.9 |
| Group the static initializers, fold identical code | 23.8 | 10.7, 9.6, 10.4 | 15.0, 18.7, 20.2 |
| Call the AES-GCM functions without the library's manager | 21.2 | 9.0, 10.0, 8.6 | 14.4, 18.1, 15.9 |
| Replace nine more shared libraries | 19.5 | 6.4, 6.1, 7.5 | 13.1, 14.5, 15.5 |

- 298 static initializers, mostly RocksDB's, lay in 124 different 64 KiB ranges. The compilers
  already put them in `.text.startup`, but mold merges that into `.text` unless told otherwise.
- `init_mb_mgr_auto()` made 3 MiB of intel-ipsec-mb resident and took 0.8 ms; AES-128-GCM itself
  needs 0.1 MiB. The three sets of functions that we select are those that the manager selects for
  its VAES, AVX2 and SSE variants, checked by address. The VAES set is exported but not in the
  header, so a later version may need a change, which the linker would report.
- The C++ runtime can be static only if no shared library needs it. Debian has no archives of fmt,
  spdlog and toml++, so `src/cli/static_libraries.cc` compiles them from their headers. Their
  header-only mode would compile them again in each source file. prometheus-cpp has neither form;
  we used only its text serializer, which 25 lines replace.

The cost is that updates to these libraries need a rebuild, and that `libreckon.so` and the Python
extension contain 5 MB of AES code instead of loading a 12 MB library.

## Not done

| Option | Result |
|---|---|
| Static OpenSSL | 0.7 MiB less, and no faster within the noise of a busy machine. Its security updates must not need a rebuild. |
| `-z pack-relative-relocs` | 330 kB of relocations less, but mold 1.10 omits a version dependency that glibc requires. |
| Static jemalloc with `--exclude-libs` | Crashes at start, presumably because libc and OpenSSL then use another `malloc`. The option was removed. |
| `madvise` on the code after start-up | Not tried: it would lower the figure and free no memory. |

A node among 1,000 was then 22.4 MiB, of which 6.8 MiB was its proportional share. About 8 MiB is still
the program's code, including 2 MiB of RocksDB that only its initializers call. A linker order file
from a profile would compact that, but mold 1.10 takes none. The profile of a command is flat: 11% is
OpenSSL's initialization, 11% three handshakes, 5% building the command tree, and most of the rest
is `exec`, relocation, page faults and exit.

By symbol and `/proc/PID/pagemap`, an idle node has 2.8 of RocksDB's 5.5 MiB of code resident, and about
2.5 MiB of ours. Loading RocksDB at the first checkpoint would meet the target, but it would add a
plugin and save no memory, because all nodes of a machine share those pages. It was not built.

## Ordering the code (rejected)

A breakpoint on every function showed that an idle node executes 3,035 functions, 1.3 MiB in all, which
lie in 125 ranges of 64 KiB. These links use lld, which takes an order file. Memory is one node of 3.

| Link | Resident, MiB |
|---|---|
| mold, as before | 18.3, 18.4 |
| lld | 18.7 |
| lld with packed relocations, as in all rows below | 17.7 |
| Sections sorted by name | 18.1 |
| Four linker scripts that group template instances by name pattern | 18.2 to 18.6 |
| Order file: the functions that `--version` executes | 17.3, 17.4 |
| Order file: the libraries' functions that a node executes | 16.2, 16.4 |
| Order file: all functions that a node executes | 14.7 |

The last row needs a generated file of 484 kB that every renamed function outdates. It did not
measurably speed up `--version` (8.6, 7.2 and 8.2 ms against 8.7, 8.6 and 7.8), and the pages are shared
anyway. The next change frees private memory instead.

## Freed memory

Blaming only the code was a wrong guess. With `dirty_decay_ms:0`, a node among 1,000 was 2.1 MiB smaller:
that much had been freed, and jemalloc still held it. It releases freed pages over 10 s, but by default
only during further allocations.

| `MALLOC_CONF`, 1,000 nodes | Idle for | Resident, MiB | Proportional, MiB |
|---|---|---|---|
| Default | 11, 36, 96 s | 21.3, 20.7, 21.2 | 6.5, 5.9, 6.4 |
| Immediate release | 11 s | 19.2 | 4.4 |
| That, one arena and no thread cache | 11 s | 18.5 | 3.7 |
| One background thread (chosen) | 11, 36 s | 20.2, 19.4 | 5.4, 4.5 |

The two middle rows would add system calls and locks to the data path, and were not timed. The background
thread gains more after a load: in 25 idle seconds, 6 nodes released a mean of 24 to 25 MiB with it and
nothing without it, in three runs each.

Those three pairs had slower 4 KiB gets with the thread (422,000, 966,000 and 1,034,000 ops/s against
970,000, 1,097,000 and 1,235,000). Eight more pairs in balanced order did not repeat that. They give these
medians and ranges, for 6 nodes, 3 to 5 s a workload and cached reads:

| Ops/s | Without the thread | With it |
|---|---|---|
| 4 KiB put | 89,800 (85,100 to 120,100) | 91,100 (77,300 to 112,300) |
| 4 KiB get | 1,185,000 (1,029,000 to 1,559,000) | 1,225,000 (968,000 to 1,541,000) |
| 1 MiB put | 457 (410 to 520) | 452 (419 to 587) |
| 1 MiB get | 6,090 (5,110 to 8,000) | 5,900 (5,050 to 6,990) |

Commands start the thread too: `--version` took 7.4, 7.1 and 6.2 ms, against 7.1, 7.7 and 5.8.
