# MQTT-2: a PUBLISH hid the Session Present = 0 that reports a gap

- **State:** fixed
- **Test:** `TestGapIsReportedUntilTheClientSubscribes`, `TestPipelinedPacketConfirmsNoSession`, `TestNextConnectionsCompleteASubscribeToAnUnavailableShard` in `internal/gateway/mqtt`
- **Change:** After a gap has ended an MQTT session, every CONNACK has Session Present = 0 until the client has subscribed again, and a packet that was sent before the CONNACK confirms no new session. It needs `finalize`. The record of an ended session stays for its expiry. A client that no longer subscribes gets that flag until it has disconnected normally, been idle or stayed for 15 minutes.

Found by an independent model tester. After a gap, a client lost the connection with Session Present = 0, but had published on it: Paho Python
before the CONNACK, and MQTT.js from its offline queue before it emits `connect`. The next CONNACK had Session Present = 1 and no subscriptions.

## Cause

Any packet but a SUBSCRIBE counted as proof that the program had handled the flag. The ended session's record also lasted only 15 s.

## Fix

`session_confirmation.go` has the rules, and session format 5 stores their state.

- The record says that a session with subscriptions has ended, for a gap or a narrower token. A saved SUBSCRIBE clears that, and a publish does not; see also [VMQ-7](bug-VMQ-7-session-absent-for-ever.md).
- No packet counts that arrived with the CONNECT, or before TCP had acknowledged the CONNACK. That includes a SUBSCRIBE.
- Nothing counts while a SUBSCRIBE waits for its shard.
- An unconfirmed session keeps its subscriptions, cursors and QoS 2 receipts, so that repeating the flag loses and duplicates nothing.

## Results

`pipelined_packet_hides_gap.py` and `mqttjs_misses_gap.py` exit with 0, as do their controls.

## Elsewhere

The report's deferred SUBSCRIBE and narrower token are covered. [VMQ-3](bug-VMQ-3-publish-hides-expiry.md) covers a session whose record has expired.
