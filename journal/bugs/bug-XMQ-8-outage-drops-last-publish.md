# XMQ-8: an outage dropped the unacknowledged publish before a DISCONNECT

- **State:** fixed
- **Test:** `TestPublishBeforeADisconnectOutlastsAnOutage`, `TestPublishBeforeADisconnectIsRetriedForTwoMinutes`, `TestLatePublishDoesNotFollowTheNextConnection`, `TestRepetitionOfALateQoS2PublishIsStoredOnce` in `internal/gateway/mqtt`
- **Change:** After `finalize`, an MQTT publish at QoS 1 or 2 before a normal DISCONNECT waits out an outage for up to 2 minutes, or 30 s at QoS 2 in a persistent session. Such publishes may take a sixteenth of a gateway's buffers.

Found by an independent model tester. Devices sent a retained "offline" and a DISCONNECT in an outage of 5 s, and up to 20 of 20 stayed "online", as on 8b2de0e.

**Cause.** A closed connection did not wait out an outage.

**Tried and undone.** Plain retries for 30 s filled the gateway ([YMQ-2](bug-YMQ-2-closed-connections-fill-a-gateway.md)), and delayed the session's expiry and a requested will ([YMQ-3](bug-YMQ-3-retry-delays-the-session-end.md)).

**Fix** (`late_publishes.go`). The retries have their own memory limit, whose last part is for small publishes. The session is released as soon as they meet the outage.
Its record then stays until 35 s after their timeout, so that the client's next connection inherits the producer and fences them. A connection whose will is due gets no such retries, since the will follows its publishes.
[XMQ-8b](bug-XMQ-8b-long-outage-drops-last-publish.md) is what remains.

**Scripts.** `outage_drops_publish_and_will.py` holds with outages of 5 and 20 s, and so do its control, `disconnected_publish_order.py`, and the scripts of YMQ-2 and YMQ-3.
