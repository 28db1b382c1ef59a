# SIM-3: under clock skew, a repeated QoS 1 delivery lacked the DUP flag

- **State:** fixed
- **Test:** `TestRepetitionHasTheDUPFlagWithAPublishersClockAhead` and `TestRepetitionHasTheDUPFlagAfterASecondResumeWithTheGatewaysClockBehind` in `internal/gateway/mqtt`
- **Change:** After a gateway's death, a repeated QoS 1 message has the DUP flag whatever the wall clocks say.

Found by the [MQTT simulator](../mqtt-simulator.md), in about 1 of 1,500 seeds.

**Cause.** A session without a final save cannot know what was sent. It flagged each message whose timestamp preceded the resume, and those are two wall clocks.

**Fix.** The record has a bound of how far the sent timestamps are ahead of the [cluster's time](../cluster-time.md), and a resume adds it to that time. The bound starts as the lead of the gateway's own
wall clock. A message that exceeds it by over 0.5 s waits for the save of a higher bound. The resume's result is saved as before, so a second resume keeps it.

**Cost.** A record grows by 16 bytes. While the wall clocks agree, nothing waits. Under skew, a connection has one more save for each rise of the bound, and its deliveries wait for that save,
also through an outage of the session's shard. After a gateway's death, new messages can have the flag for as long as the skew.

**Without a bound.** A record from before `finalize` has none, and cluster time ends when all nodes stop. The wall clock decided there at first, which failed three seeds.
Such a session now flags every message until no message has waited, and no shard has lacked a leader, at two checks 2 s apart. Its record passes that state on, in a field that d4d5e483 ignores.
So new messages have the flag for at least 4 s (`TestRepetitionHasTheDUPFlagUnderClockSkewBeforeFinalization`). A repetition that a slow shard delays beyond that is still judged by the wall clock.

| Rejected without a prototype | Reason |
|---|---|
| Save each subscription's head at the resume | A gateway's cached head can be behind what the dead gateway sent, so each resume needs a read from every shard of a wildcard |
| Flag the messages that are stamped in the future | It misses a message that is repeated after its timestamp, and a second resume loses the knowledge |
| Store the bound in the earlier format too | It covers neither the records of d4d5e483 nor a stop of all nodes |
| Let a skewed gateway add the cluster time to its messages | Shards stamp wills themselves, and a cluster whose first node had a wrong clock would pay for every message |
