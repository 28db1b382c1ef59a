# PAH-1: Paho Python's new publishes overtook its queue, whose lower counters were then refused

- **State:** fixed
- **Test:** `TestOvertakenPublishesAreStoredFirst`, `TestOvertakingPublishIsNotStoredIfItsConnectionBreaks` in `internal/gateway/mqtt`

Found by a model tester in [a first deployment](../newcomer-test.md): 272 calls of `on_publish`, and 142 stored messages.

**Cause.** The library sends its queue when it has handled the CONNACK, but a new publish at once. The shard stored
that, and refused the lower counters that followed. The library reported those as published ([PAH-2](bug-PAH-2-paho-python-hides-refusals.md)).

**Fix** (`overtaking.go`). A connection's first publish with a counter waits, and lower counters pass it.
[mqtt-overtaking](../mqtt-overtaking.md) has the options, the runs and the cost. [PAH-1b](bug-PAH-1b-late-queue-is-refused.md) remains.
