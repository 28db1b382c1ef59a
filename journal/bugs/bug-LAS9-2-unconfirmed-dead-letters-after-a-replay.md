# LAS9-2: an idle member got `unconfirmed` dead letters after its replay had ended

- **State:** fixed
- **Test:** `TestDrainOfAnIdleMemberAfterAReplayMakesNoDeadLetter` and `TestOnlyTwoAnsweredProbesAfterTheLastAnswerConfirmAReplay` in `internal/gateway/mqtt`
- **Change:** A member that has acknowledged a delivery while it repeats publishes gets PUBRELs for unused identifiers.

An independent model tester found it with a Paho Python 1.6.1 member that had a persistent session and repeated one unanswered QoS 1 publish. At a round trip of 60 ms, its backlog of 1 or 4 messages arrived before that PUBACK. All calls succeeded, the member was idle for 10 s, and its gateway got SIGTERM. Each message became a dead letter in 3 of 3 runs. It was a regression of the fix for [CLI9-9](bug-CLI9-9-retry-request-after-its-puback.md). [LAS9-2b](bug-LAS9-2b-earlier-request-without-the-duplicate-flag.md) remains.

**Cause.** A replay ended only at a further publish, a PUBACK that is not early, or a PINGREQ. An idle member sends none for up to a keepalive, and neither does an MQTT.js member whose link has stalled with a retry request in its queue.

**Fix** (`gateway/mqtt/replay_probe.go`). The gateway asks. After its last answer it sends a PUBREL for an unused identifier, and another after the PUBCOMP. MQTT.js can write the first PUBCOMP before its queue, within one turn of its event loop, but not the second. Nothing waits for either.

| Option | Result |
|---|---|
| End the replay after some seconds of silence | Not built: that lost a message behind a stalled link in CLI9-9's first fix. |
| Give nothing up at the gateway's own orderly close | Not built: MQTT.js drops its queue at that close too, and a break would still make the dead letters. |
| Take the TCP acknowledgment of the answer | Not built: a proxy sends it, and it does not show that the library has read the answer. |
| Probe every member | Not built: rumqttc closes its connection at such a PUBREL. |
| Probe only after a publish with the DUP flag (chosen) | By its source, rumqttc repeats a publish unchanged, without that flag. It was not run. Paho Python and MQTT.js answered on real processes, and Paho Go does by its source. |

**Cost.** Four bytes after each answer of such a replay, and one more deviation from MQTT. A break within two round trips of the last answer, or before the member has worked through the deliveries ahead of the probes, still makes the dead letters.
