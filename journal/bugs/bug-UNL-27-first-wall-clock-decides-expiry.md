# UNL-27: after a stop of all nodes, the first node's wall clock decided the expiry of saved messages

- **State:** fixed
- **Test:** `TestOneWrongWallClockAtAStartExpiresNoSavedMessage` and `TestAgreedWallClockReachesAnEarlyClientAndOutlastsLaterSteps` in `internal/testing/sim`
- **Change:** A heartbeat, a Welcome and a Pong have an optional last field with the correction. The previous release ignores it.

An independent model reviewer found it among the limits that only the manual and the journal listed. With the first host's clock an hour ahead, a session missed a message whose interval was 10 minutes.

**Cause.** Only a wall clock spans the stop. All gateways used that of the new epoch's first node, so that they agreed.

**Fix.** The machines vote on a [correction of the epoch](../cluster-time.md#the-correction-of-an-epoch), which f wrong clocks cannot move ahead.

**Limit.** While only two of three hosts run and their clocks differ, nothing says which is right. The slower one counts until the third starts, so a message can then arrive late, but is not dropped early.
That is [HOS9-3b](bug-HOS9-3b-slow-clock-of-two-hosts.md). The timestamp of the publisher's gateway was [HOS9-3](bug-HOS9-3-publishers-clock-decides-expiry.md). The age of a QoS 2 receipt and a group's delay use the epoch without the correction, since a jump would shift those of the running cluster.

**Cost.** The correction has a resolution of 1 s. A gateway or an SDK of the previous release does not use it.

The report's other case, a skew before `finalize`, concerned peer protocol 5, which can no longer join.
