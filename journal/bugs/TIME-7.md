# TIME-7: a monitor gives clients a time that is ahead of the nodes'

Found by `reckon_simulator --seed 5341 --coded --deployment-faults` at commit e038b2f0, as the only failure of 900 seeds.

**Symptom.** One monitor ran through an outage of the other servers. 85 s after its end, that monitor gave an idle client the time 214 s,
while the nodes had 151 s. One attempt of the client's put was unanswered and the next was refused, so the put ended with an unknown outcome.

**Cause.** A follower that ran through the outage is ahead. Its time reached the leader, and so the nodes, only with the heartbeats that it relayed. If no node
sent it any, it stayed ahead and gave that time to clients. It also had a second clock for them, which never reached the leader.

**Fix.** A monitor has one clock, and a follower exchanges it with the leader in both directions every 200 ms.

**Test.** `SurvivingMonitor.WithALeaderGivesNoClientATimeAheadOfTheNodes`. The seed itself no longer replays.
