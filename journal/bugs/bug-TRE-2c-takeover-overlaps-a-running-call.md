# TRE-2c: a takeover overlaps the running call of a worker that has reconnected

- **State:** fixed
- **Test:** `TestRunningCallKeepsItsShardThroughAFault` in `internal/testing/sim`
- **Change:** After a gateway's death or an outage of brokers, the shards of calls that the SDK or `sub` still runs wait for those calls instead of moving after 3.5 s. It needs the new SDK and gateways.

An independent model tester saw calls overlap after a pause of two of three brokers. A gateway's death had the same effect.

**Cause.** The expiry of a gateway's heartbeat removed its members, and others took their shards although the workers were alive and connected again.

**Fix.** A lease that was not released waits while a call on its shard is announced ([K18d](bug-K18d-long-call-overlaps-its-repeat.md)), or until that worker has joined again. The call may then be repeated, as W1 permits.

**Cost.** One more read per shard in a takeover. Such a shard waits for its call, which can exceed the 3.5 s of W6; W1 takes precedence.
