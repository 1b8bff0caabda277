# STORE-30: a full node stopped at an unreadable sector of its spare map file

**Found by.** The simulator, in about 1 of 300 seeds of an unreleased build: "partial write of an unreadable sector".

**Cause.** On a full disk the map is written in place, to `cluster-map-spare`. The record ended inside a sector, so the
kernel had to read the rest of it. The node stopped, and did so again after each restart until the disk had room.

**Fix.** The record is padded to whole sectors, which a drive remaps.

**Elsewhere.** `store-segments` was the first suspect, but `replace_file` writes a truncated temporary file. So it does for the
identity, repair, snapshot and map files. The witness file, the Paxos log and the segments are written in whole sectors.

**Test.** `MapFile.OverwritesAnUnreadableSectorOfTheSpareFileOnAFullDisk`.
