# TEST-5: two tests repeated what had failed

Found by a review of the tests.

`test_top.py` now pauses the replica once, and waits only for the log record.

The P9 checker now counts an early error as a miss. That failed 4 of about 440 seeds with `--lasting-faults 12`, all with
"the request has creation_time". The two whose faults were listed had a `monitor recover` or a step of a node's monotonic clock. Either moves
the cluster time while a client is idle. Its next put has an outdated id, and cannot change it once an attempt is unanswered (S4), so the
put fails at once with `outcome_unknown`.

[TIME-5](TIME-5.md) fixed that, and the checker no longer repeats any call.
