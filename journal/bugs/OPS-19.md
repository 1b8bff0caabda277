# OPS-19: a node that stayed down after a rebuild was not reported

**Found by** a later model tester of the operator's tools: health was `ok` with a node down and in.

**Cause.** The warning needed a recorded reason, and a rebuild records none.

**Fix.** Every node that is down and in is named.

**Test.** `Rebuild.StatusNamesANodeThatHasNotRegisteredSince`.
