# SVC-2: a recurring one-way partition makes puts time out

Found by the model tester of histories. When a partition recurred, 29 to 46 calls failed in each run.

**Cause.** A handshake that spans a partition gives TCP a round-trip sample of seconds, and so a retransmission timeout of
about 15 s. A connection counted as stalled only after a retransmission, so nobody looked for a relay.

**Fix.** If the retransmission timeout exceeds 1 s, data that is unacknowledged for 1 s counts as a stall. `is_sending()` and
`is_receiving()` had the same dependence, and have the same bound. Clients, nodes and monitors share this code. With timeouts of
14 s on its sockets, the slowest of the script's 11,683 calls then took 1.2 s.

**Cost.** A link whose acknowledgements pause for over 1 s counts as stalled although TCP would still wait.

**Test.** `Socket.ShowsPacketLossBeforeAnInflatedRetransmissionTimeout`.
