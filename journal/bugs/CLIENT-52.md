# CLIENT-52: a client that assumes congestion tries unreachable members for each read

**Found by.** `reckon_simulator --seed 41016721 --lasting-faults 1 --coded --splits` at 4cce3541.

**Symptom.** The check of P9 allows 5 s for a put, a stat and a get together. The put took 0.8 s. The stat and the get each took 1.5 s to try both unreachable members,
and a silent cache node took 1 s, which left 159 ms. The shard reads took 5 ms. No single call had 5 s, and none takes that long in the scripted case.

**Cause.** A silent node may be selected again after 500 ms, since only a request shows that it has recovered. Without congestion, a read that selects it is hedged within about 25 ms.
In congestion the first hedge waits for 1 s and the second for 500 ms, and every read can pay that again.

**State.** Open. Avoiding such a member for longer, or hedging sooner, changes where an overloaded cluster's reads go, since a full queue causes the same silence.
With the shorter cache timeout of [CLIENT-51](CLIENT-51.md) applied to that get alone, the client retried an unreachable member, and the seed still failed.

**Tests.** In `OneReachableMember.*`, the client reaches only one member, syncs take 400 ms, and no cache node answers. In 16 seeds the three calls take 1.6 to 2.8 s without congestion.
With it they take 3.4 to 5.4 s, 10 of them above the bound; that test is an expected failure, which also bounds them at 7 s.
