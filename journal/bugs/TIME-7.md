# TIME-7: a monitor gives clients a time that is ahead of the nodes'

Found by `reckon_simulator --seed 5341 --coded --deployment-faults` at commit e038b2f0, as the only failure of 900 seeds.

**Symptom.** One monitor ran through an outage of the other servers. 85 s after its end, that monitor gave an idle client the time 214 s,
while the nodes had 151 s. One attempt of the client's put was unanswered and the next was refused, so the put ended with an unknown outcome.

**Suspected cause.** A monitor gives clients the later of two clocks, and nodes only the one that heartbeats advance. If it knew only the
other, `LeaderClock`, before the outage, that one stays ahead until the monitor restarts.

**Open.** It has no test. A scenario that restarted a follower and withheld its heartbeats before an outage of 100 s did not reproduce it.
