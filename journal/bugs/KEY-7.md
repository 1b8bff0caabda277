# KEY-7: forged manifests bypassed a quota

**Found by.** The model tester of the runtime. Manifests with 1 MiB of data and a declared size of 0 stored 171 MiB
under a quota of 4 MiB.

**Cause.** Usage counted only declared sizes. Keys, metadata, markers and receipts were not counted either, so empty
objects of the ordinary API had the same effect.

**Fix.** Each pg also counts the stored bytes of its records that are not content. A pool is full once that overhead
reaches its quota, or 16 MiB if that is more. The sums no longer overflow.

**Rejected.** Adding the overhead to the usage would fill a pool of small objects long before `pool list` shows its
quota.

**Regression.** Receipts counted too, so 217,739 aborted uploads kept an empty pool full. Those of up to 256 bytes
no longer do.

**Cost.** It needs feature level 4. The first start on a checkpoint of 0.3 reads the whole index to compute the
count. A pool of objects smaller than their keys and headers is full before their sizes reach the quota.

**Test.** `QuotaOverhead.*`.
