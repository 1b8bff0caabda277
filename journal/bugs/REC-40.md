# REC-40: moving a pool with a quota and many uploads saturated its former members

**Found by.** A model tester of the core. With 1,024 pgs and 60,000 open uploads, a drain to three new nodes moved 18 pgs in 120 s, and 1,871 of 2,324
calls timed out.

**Cause.** Since the second fix of REC-21, a former member scanned the markers of the whole pool for each pg. The callers timed out and asked again,
and each request started another scan.

**Fix.** A scan covers only its pg's range of markers. Concurrent requests for a pg share one scan, and at most four scans run.

**Test.** `DegradedQuota.HolderScansOnlyTheUploadsOfTheRequestedPg`.
