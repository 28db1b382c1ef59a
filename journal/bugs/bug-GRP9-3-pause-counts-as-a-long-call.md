# GRP9-3: a paused worker's crash made dead letters of valid messages under a short retention

- **State:** fixed
- **Test:** `TestSilenceOfACrashedWorkerIsNoPartOfItsCall` in `internal/gateway/group`

Found by the simulator: with a window of 1 s, a worker was paused for 0.7 s and killed, and six messages became dead letters, one of them at the age of 0.46 s. An independent model tester saw one valid dead letter under a rule of 5 s, which was not traced.

**Cause.** A failed message is given up once its retention has no time for an attempt as long as its last. For a crash, that length included the time for which the worker had been silent.

**Fix.** A message's first crash counts only until the worker's last sign of life, as if it had been killed then. Later crashes count whole, since the message may be what stops its workers. The simulator's seed passes with its checker unchanged.

Limiting the margin to half of the retention was rejected: a call that really takes that long would let its message expire.

**Cost.** A message that freezes its worker gets a second attempt where it was given up before. If that outlasts the retention, the message expires with a gap notice. That takes a retention of a few times the 1.5 s after which a silent worker is replaced.

**Limit.** The gateway cannot measure the silence of an MQTT member. And a call that really fails after 45% to 50% of the retention is given up at once, which that checker would report.
