# FMQ-1: MQTT subscribers that also publish deadlocked on a full gateway

- **State:** fixed
- **Test:** `TestPublishDoesNotWaitForTheMemoryThatLaterPubacksFree` in `internal/gateway/mqtt`
- **Change:** MQTT subscribers that also publish no longer stop receiving once their queued deliveries have filled the gateway's buffers.

Found by an independent model tester. 400 MQTT.js clients that each published once a second got a burst on a wildcard, and all delivery stopped until their keepalives ended, as on 8b2de0e.

**Cause.** A publish waited for memory that the connection's own queued deliveries held. Only its PUBACKs could free that, and they were unread behind the publish.

**Fix** (`throttle.go`). The allowance that lets each connection publish one message at a time counts only its unresolved publishes.

**Scripts.** `buffer_deadlock.py` delivers all 400,000 messages in 9 s, as its control does.
