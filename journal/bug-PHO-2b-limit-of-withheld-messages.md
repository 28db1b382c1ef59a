# PHO-2b: behind 4 MiB of queued messages, a retained message can follow its successors

- **State:** open
- **Test:** `TestRetainedMessagePrecedesQueuedOnesAtTheLimitOfWithheldBytes` in `internal/gateway/mqtt`
- **Known issue:** If 4 MiB of an MQTT connection's queued messages already wait for a repeated SUBSCRIBE, a further filter gets a topic's retained message after its queued later ones. None is lost.

The rest of [PHO-2](bug-PHO-2-wildcard-retained-follows-queued.md), found in a review and reproduced in the simulator with four wildcards and a message of 1 MiB.

Each SUBSCRIBE can move another backlog out of the way, so the withheld messages need a bound. **Not tried**, for lack of time: a bound on new live messages alone, which must not block the pages.
