# MOB-6b: an own message that no gateway passes ends a session with No Local

- **State:** open
- **Outcome:** not reached
- **Test:** `TestExpiredOwnWillOfADeadGatewayEndsNoSessionWithNoLocal` in `internal/gateway/mqtt`
- **Known issue:** A client that is away for more than a window can get a needless gap for an own message on its No Local subscription: its will, if its gateway has stopped before that was published, or a publish to another topic just before its connection ended.

What remains of [MOB-6](bug-MOB-6-own-will-ends-a-no-local-session.md), whose fix needs the gateway and reads only the will's shard. It also ends at an outage of more than 2 s, and above 16,384 waiting connections of one gateway.

## Why no further fix was built

At the resume, two histories look the same to the shard: the expired message was the client's own, or another publisher's. The second needs the notice. So either somebody reads the message in time, or the shard keeps its publisher.

| Option | Why it is worse |
|---|---|
| Leave the will's topic out of the gap | Another publisher's message on it would be lost without a notice |
| Read every No Local subscription after each close | A storm of closes would add a resume's work for each wide filter, when the gateways have the least capacity. It covers no dead gateway |
| The shard keeps the publisher of each topic's last messages | Every publish would pay for it. The pins, the inherited heads and each proof that no match has expired would need an exception for one reader, and a mistake there is a silent loss |

The needless gap loses nothing: the client gets its backlog and subscribes again.
