# FMQ-2: the pins of wildcards fill small brokers

- **State:** fixed
- **Test:** `TestPinsOfUnsubscribedWildcardsDoNotFillTheBrokers` in `internal/gateway/mqtt`
- **Change:** A wildcard's pin takes 48 bytes per shard, and pins never cause a refusal. It needs `finalize`.

Found by an independent model tester. One persistent session subscribed to a wildcard per trip, and after 459 trips its subject's publishes were refused, on brokers of 512 MiB with 1,024 shards. With a slower client, 8b2de0e did the same.

**Cause.** A wildcard has a pin on every shard, which outlives its subscription. The shards' limits added up to more than the brokers' memory, and pins count toward the share that publishes need.

**Fix.** A pin is a hash and one offset, and all pins together get an eighth of the memory. At that limit a new one replaces an old one ([wildcards.md](../wildcards.md#pins)).

## Failed attempts

Leaders limited the pins to half of their clients' memory, and applied the fallback of a shard at its limit beyond that. The tester's script then passed 800 trips, but the expired topics that the fallback keeps filled the brokers
([GIN-2](bug-GIN-2-fallback-of-pins-fills-the-brokers.md)). A proportional limit on those topics was built and still failed its simulated test, with no time left to find out why. So the fix was undone.

An UNSUBSCRIBE cannot simply release a pin, since all sessions with that filter share it.
