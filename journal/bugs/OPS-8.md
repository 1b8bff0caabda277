# OPS-8: `ok-to-stop` approved a stop that ended the service

**Found by** the model tester of upgrades and the operator's tools.

**Cause.** It counted corrupt copies, ignored full substitutes, and trusted a leader of 0.2, which accepts a single
copy.

**Fix.** It uses the survey of [OPS-1](OPS-1.md), and a pg that gets its first full member counts as read-only. With an
older leader, the command line refuses if another node is full or has corrupt objects, and checks the copy count itself.

**Cost.** With an older leader it also refuses some safe stops.

**Tests.** `Retirement.CorruptCopyDoesNotCount` and `StopWithAFullSubstitute...`. The check for older leaders was run
only by the tester's script.
