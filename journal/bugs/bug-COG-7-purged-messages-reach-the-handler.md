# COG-7: a group's member gets purged messages from its gateway's queues

- **State:** fixed
- **Test:** `TestPurgeReachesTheQueuesOfAMember` and `TestPurgeRecallsTheDeliveriesThatAWorkerHasNotStarted` in `internal/gateway/group`

An independent model tester purged the backlog of an MQTT member with a Receive Maximum of 1. Ten seconds later, the member received 2,000 of the 3,000 messages.

**Cause.** A member has up to 9 MiB queued on its gateway, and nothing told the gateway of a purge.

**Fix.** Each replica and each holder of an archive sends the frame `Purged` to the gateways, and a new link gets those of the stored purges. A strand that may hold such a message drops its queue, recalls its deliveries, and finds the gap by a reread. An announcement from the leader alone would not do, since a follower could serve the reread before it has applied the purge.

**Rejected by argument:** rereading every queue that is some seconds old. That would lose the queued messages that have expired meanwhile.

**Cost.** One small frame per replica and gateway for a purge. A member can get several notices for one purge. What an MQTT client has already received cannot be recalled.
