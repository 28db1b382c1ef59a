# FMQ-2: the pins of wildcards filled the brokers

- **State:** fixed
- **Test:** `TestPinsOfUnsubscribedWildcardsDoNotFillTheBrokers` in `internal/gateway/mqtt`
- **Change:** After `finalize`, the pins of MQTT wildcards take at most 40% of a broker's memory, and those of one principal half of that. Beyond it, a shard remembers expired topics instead, as at its limit of 1 MiB.

Found by an independent model tester. One persistent session subscribed to a wildcard per trip, and after 459 trips its subject's publishes were refused, on brokers of 512 MiB with 1,024 shards. With a slower client, 8b2de0e did the same.

**Cause.** A wildcard has a pin on every shard, which outlives its subscription. The shards' limits added up to more than the brokers' memory, and pins count toward the share that publishes need.

**Fix** (`overflow_pin.go`). A leader derives a lower limit from its memory and its number of replicas, and marks a pin beyond it so that every replica applies the existing fallback. An UNSUBSCRIBE still releases no pin, since all sessions with that filter share it.

**Cost.** With less than 2.5 MiB of memory per replica, a shard reaches the limit that [K19](bug-K19-false-gap-notices.md) names with fewer wildcards.
