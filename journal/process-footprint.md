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

A node among 1,000 is now 22.4 MiB, of which 6.8 MiB is its proportional share. About 8 MiB is still
the program's code, including 2 MiB of RocksDB that only its initializers call. A linker order file
from a profile would compact that, but mold 1.10 takes none. The profile of a command is flat: 11% is
OpenSSL's initialization, 11% three handshakes, 5% building the command tree, and most of the rest
is `exec`, relocation, page faults and exit.

By symbol and `/proc/PID/pagemap`, an idle node has 2.8 of RocksDB's 5.5 MiB of code resident, and about
2.5 MiB of ours. Loading RocksDB at the first checkpoint would meet the target, but it would add a
plugin and save no memory, because all nodes of a machine share those pages. It was not built.
