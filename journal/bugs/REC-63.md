# REC-63: a later page of request rows hid a gap, so a retried write was applied twice

**Found by.** The simulator, with seed 12003220 at 750e63bf. Release 0.4 has the same code.

**Symptom.** P3 failed: one put committed at sequence numbers 48 and 63. Its second execution can replace a later write.

**Cause.** A new member fetches the request rows that it lacks in pages, and its source may lack some too. Each page names the source's missing sequence numbers
from the start of that page. `fetch_missing_request_rows` took each page to account for everything below its end, so the second page marked the gap of the first as fetched.
The member then had no row for those requests, and as the primary, or when the primary asked it, took a retry for a new request.

It needs a source that has not finished its own fetch, as after two changes of the members in quick succession, and more than one page. A page has 32,768 rows by default; the seed drew 16.

**Fix.** A page accounts only for the sequence numbers after the end of the previous one.

**Tests.** `MissingRequestRows.AreNotTakenAsAbsentFromALaterPage`, with the mutation `request-page-covers-earlier-gap`.
