# SVC-31: a held-down node was not released to replace a stalled disk

Found by a model tester of the core. Release 0.3 has it too.

**Symptom.** Exactly R hosts were up, another was held down after flaps, and one disk stalled. All writes stopped until the hold-down ended: 308 of 500 puts failed.

**Cause.** The stalled node stayed up because too few hosts would remain. The other stayed down because enough hosts were up.

**Fix.** Held-down nodes are also released if they make a further pool writable without the stalled disks. The stalled node is then marked down.

**Test.** `LivenessTest.HoldDownEndsIfTheNodeCanReplaceAStalledDisk`.
