# CLI10-1: the replay of a member that ignores probes lasts until its next ping

- **State:** open
- **Outcome:** no fix is possible
- **Test:** `TestIdleMemberThatIgnoresProbesGetsNoDeadLetter` in `internal/gateway/mqtt`
- **Known issue:** If a group member uses Paho Python 2 with `manual_ack`, repeats a publish above QoS 0 after a reconnect and is then idle, a break or a shutdown of its gateway before its next ping makes `unconfirmed` dead letters of the messages that it handled during that replay. Nothing is lost. Publish only at QoS 0 on the consuming client.

What remains of [LAS9-2](bug-LAS9-2-unconfirmed-dead-letters-after-a-replay.md). An independent model tester of that fix found it with paho-mqtt 2.1.0: 8 of 8 members got dead letters, none of 4 without the publish, and none of 8 without `manual_ack`.

**Cause.** With `manual_ack`, that library sends no PUBCOMP, although MQTT-4.3.3-11 requires one, and its application never sees the PUBREL.

The gateway therefore receives a publish with the DUP flag, a PUBACK, and then nothing. So it does from MQTT.js on a link that has stalled, whose call has failed and whose retry request is still queued. No other packet requires an answer without reaching the application, so the choice is that of [LAS9-2b](bug-LAS9-2b-earlier-request-without-the-duplicate-flag.md): a false dead letter, or a loss.
