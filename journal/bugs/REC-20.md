# REC-20: a confirmation round could outlive its activation

**Found by.** A review of the five tasks that run on after their cancellation. No trigger is known in the product.

**Cause.** If the completion of one read sealed the activation, the round called the other completions and then used
the destroyed barrier.

**Fix.** The round completes one read at a time and stops once the barrier is destroyed. The seal fails the others.

**Elsewhere.** `Recovery` and the handover return right after the call that cancels them. `Pg::poll_record` and
`Peering` then touch only their own `Pg`, which only the maintenance task destroys.

**Cost.** None.

**Test.** `ConfirmationRound.*`.
