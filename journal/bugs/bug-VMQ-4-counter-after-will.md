# VMQ-4: a publish with a counter still followed its connection's will

- **State:** fixed
- **Test:** `TestPublishOfAPausedGatewayDoesNotFollowTheWill` in `internal/gateway/mqtt`
- **Change:** A paused gateway stores no publish with `producer_id` and `counter` after its connection's will. It works before `finalize`. Such a publish to the will's own topic takes one more round trip.

Found by an independent model tester, as the rest of [MQTT-10](bug-MQTT-10-publish-after-will.md).

The will cannot fence the client's own producer, whose counters the next connection may repeat. So each attempt of that producer on the will's topic directly follows a read that has
found the will pending, and the read is repeated once if the gateway has paused meanwhile (`will_check.go`). Before `finalize`, the session's own producer does the same. That leaves the
time from the read to the attempt's arrival, which only the shard's fence closes.

Checking the will's lease in the gateway was rejected: it misses a will that the next connection has published after a short pause.

`named_publish_after_will.py` and its control exit with 0.
