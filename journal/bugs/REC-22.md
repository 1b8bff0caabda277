# REC-22: receipts kept an empty pool at its quota

**Found by.** A model tester of the core, after 8,100 completed and deleted uploads with 2,000 bytes of metadata each.

**Cause.** `complete_upload()` copied its metadata into the receipt. Since KEY-7 a receipt over 256 bytes counts as
overhead, and no user can delete one.

**Fix.** The library omits that metadata, which only the gateway reads back.

**Elsewhere.** With a SHA-256 checksum, a gateway's receipt had 260 bytes. It now stores only the checksum itself. Raising the
limit instead would have left the receipts of existing stores counted for good.

**Test.** `DegradedQuota.CompletionWithMetadataLeavesNoOverhead`, `GatewayQuota.*`.
