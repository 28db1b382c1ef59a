# Publishing without a link to the leader

## Problem

A gateway that reached a group's followers but not its leader refused the shard's publishes for as long as that lasted. In
`TestGatewayWithoutALinkToTheLeaderServesThroughAFollower`, every publish failed from the loss of the link on. A gateway that
started in that state had no route at all, so it could not subscribe either.

## Options

Only the last was built; the others were rejected by argument.

| Option | Verdict |
|---|---|
| Move the leadership to a broker that the gateway reaches | One gateway with a bad link would move leaderships for all, and two could disagree for ever. |
| Send the clients to another gateway | They may have no other, and each gateway could lack a different link. |
| Tunnel a link session through another broker | Every tier would work unchanged. But it needs flow control per tunnel, and the failure detector and the dialer would have two kinds of session. |
| The gateway polls the followers while a shard has no leader | It misses a handover from a linked leader to an unlinked one, and polling for as long as any broker is dead costs 60,000 frames per round at the target. |
| The gateway names its unlinked brokers once, and their followers offer and withdraw themselves as proxies (chosen) | No steady traffic. The list waits 100 to 200 ms, so it is sent after the elections that follow a kill. |

## Details that decide correctness

- Producer expiry, generation resets and MQTT leases all assume that a proposal spends at most `MaxLinkAge` on links. The first
  plan added that much to the retry age, which would have left the MQTT lease wrong. The proxy instead passes on the first
  link's age bound, and the leader refuses a proposal whose two bounds exceed the limit.
- An offer must be withdrawn when the follower loses its leader, or a group without a majority would answer "not leader"
  until the publish timed out, instead of a refusal after 3 s.
- A member that cannot send a result to the gateway sends it to all other members. That needs no table of return paths, and a
  duplicate result was already harmless.

`TestLeaderThatIsCutOffAcknowledgesNoRetry` failed after this change, because its partition left the gateway a link to the spare
broker. That broker became a learner and a working proxy for the new leader. The test now cuts that link too; its assertions are
unchanged.
