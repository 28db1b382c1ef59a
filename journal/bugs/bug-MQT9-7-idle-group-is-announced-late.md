# MQT9-7: under a short rule, failed messages expired if their member died with its gateway

- **State:** fixed
- **Test:** `TestFailedMessageWithAShortRetentionOutlastsItsGateway` in `internal/gateway/group`

An independent model tester killed a gateway about 4 s before the failed messages of its members expired, under rules of 12 s and 20 s. Up to 12 groups lacked dead letters. [MQT9-7b](bug-MQT9-7b-retention-below-a-members-timeout.md) has the rest.

**Cause.** The home announced an idle group after 4 to 6 s. The member's timeout then followed, since a group's clock advances only with commands. The margin is a fifth of the retention.

**Fix.** The home announces the group after 1.5 s, at its next sweep. An earlier announcement would let the gateway's inspections time out a member whose heartbeats are only late.

**Cost.** A leader looks at its groups' idle times every 0.5 s instead of every 2 s. A group whose oldest failed message is half as old as its retention can get a placeholder after 1.5 s without a member, instead of 4 s.
