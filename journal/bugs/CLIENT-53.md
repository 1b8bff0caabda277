# CLIENT-53: unwinding after a failed allocation used corrupt hash tables

**Found by** `test_calls_report_a_failed_allocation_truthfully[asynchronous]`, as `free(): invalid pointer`, in 2 of 13 runs at a load average of 260. It had passed in eight runs before.
The test fails every 13th allocation, among them number 300. The harmful ones were 296 to 299, and the order of a client's events shifts the numbers.

**Cause.** An Abseil hash table is corrupt after its growth has thrown. An [abandoned loop](CLIENT-2.md) never uses its tables again, but the destructors of local variables run first.
A sweep over every allocation of the five workloads, under AddressSanitizer, found the first two sites. A search for local tables found the third.

| Site | Fix |
|---|---|
| `plan_listing()` had such a table as a local variable. | It is a `std::unordered_map`. |
| A finished call to a monitor closed its connection, and so searched the transport's tables. | An exception leaks the call with the loop. |
| `validate_pools()` had a local set, which could grow once. | Its initial capacity suffices. |

**Test.** `ListPlanAllocation.*`. The second site shows only under AddressSanitizer: run `allocation_failure_client` from that build with a stride of 1. CI does not.
