# Suspected faults in the pg layer

The review of release 0.3 suspected these from reading. The verdicts on tasks are from reading too.

## Tasks that run after their cancellation

A task that is on the call stack when it is cancelled continues until it next suspends. That is a fault only if it
then uses a destroyed object or has an effect.

| Task | What cancels it | What follows | Verdict |
|---|---|---|---|
| `Peering::run_attempts` | Its own `apply_record()` starts the activation. | It returns, or starts its backoff and is destroyed there. Only `PgHost::maintain_pg()` destroys the `Pg`, from a timer. | No fault |
| `Pg::poll_record` | Its own `apply_record()` changes the membership. | It starts its next sleep and is destroyed there. | No fault |
| `Recovery::run_recovery` | Its own `seal_activation()` destroys the `Recovery`. | Each of the three paths returns without using a member. | No fault |
| `StorageNode::move_pgs_to_peers` | `on_moved()` ends the handover. | Both calls are its last statement. | No fault |
| `ReadBarrier::run_rounds` | A completion seals the activation. | It checks a lifetime token after each completion. | Fixed |

## Disputes

| Suspicion | Verdict | Test |
|---|---|---|
| Recovery ignores a refused dispute | Real, and fixed by REC-2: every error of a dispute fails the page. | `WrongPurgedSource.*` covers a dispute during a copy, but not its refusal. |
| A full store skips reconciliation | Real, and fixed by REC-3 up to half of the reserve. Beyond that it waits for space; the pg stays reported as differing, and purges nothing. | None of its own |
| Disputed objects have no fence | Real, and fixed by S3-3. | `Dispute.OverwriteIsFencedOnTheVersionThatAProbeReturns` |
