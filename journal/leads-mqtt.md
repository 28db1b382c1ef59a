# Leads on MQTT

Independent model testers of 8b2de0e listed these leads and related cases without a reproduction. "Run" means one run on real processes of that release and of the fixed build.

| Lead | Result |
|---|---|
| Beyond f, a QoS 2 publish is stored twice | Reproduced in 1 of 5 runs, and more than K9: [MQTT-13](bugs/bug-MQTT-13-delayed-attempt-in-a-young-generation.md) |
| A wildcard's backlog delays the connection's other subscriptions | Reproduced: [MQTT-14](bugs/bug-MQTT-14-wildcard-starves-subscriptions.md) |
| A will in the retained reserve has no fence | Reproduced on the state machine: [MQTT-15](bugs/bug-MQTT-15-will-above-a-quota-has-no-fence.md) |
| A late CONNECT with a clean start ends the live session, or publishes its will | Run: 4 of 6 rounds, and none with the fix of [MQTT-4](bugs/bug-MQTT-4-late-connect.md) |
| A late TCP segment acts as a paused gateway does | Reproduced without TCP timestamps and with TLS: [SES-6](bugs/bug-SES-6-late-connect-without-timestamps.md), [SES-11](bugs/bug-SES-11-late-connect-with-tls.md) |
| A purged QoS 2 delivery is not released before later ones | Run: shown for a topic and a wildcard, and for neither with the fix of [MQTT-7](bugs/bug-MQTT-7-late-release.md) |
| A retention rule removes the live copy of an omitted retained message | Run: a wildcard got 0 of 40, and 40 with the fix of [MQTT-8](bugs/bug-MQTT-8-omitted-retained.md). Topics got 40 on both builds. |
| A resume with unacknowledged retained messages omits one | Covered by a test of MQTT-8. The opposite error was [SES-8](bugs/bug-SES-8-live-message-repeated-as-retained.md). |
| A drain or a gateway's death in a handshake cancels both wills | Covered by the test of [MQTT-5](bugs/bug-MQTT-5-aborted-handshake-loses-will.md). A full gateway takes the drain's path, and was not run. |
| A QoS 2 publish overtakes one without a receipt | [MQTT-6](bugs/bug-MQTT-6-mixed-qos-reordering.md), [CLI-5](bugs/bug-CLI-5-refusal-reorders-qos2.md) and [SES-5](bugs/bug-SES-5-refused-qos1-follows-successor.md) |
| A will outlives its session's record, or follows a DISCONNECT | [CLI-1](bugs/bug-CLI-1-will-after-session-expiry.md), [R4](bugs/bug-R4-will-after-disconnect.md) |
| Ended wills fill a shard | [CLI-12](bugs/bug-CLI-12-ended-wills-fill-a-shard.md) |
| A SUBSCRIBE fails at a full gateway | [CLI-13](bugs/bug-CLI-13-subscribe-at-memory-limit.md) |
| Short connections never finish their retained messages | [CLI-8](bugs/bug-CLI-8-retained-scan-restarts.md) |
| Many wildcards exhaust the space for their retained progress | Reproduced in the simulator: [LOG-2](bugs/bug-LOG-2-retained-progress-overflows.md) |
| A DISCONNECT's shorter expiry starts late while the will's shard is unavailable | Not run. By reading, it starts with the release, up to 2 minutes later; an expiry of 0 is saved at once. |
| A takeover leaves the long producer records of [K13](bugs/bug-K13-repeated-publish-stored-twice.md) | Not run. By reading, only if the final save fails, as after a gateway's death. It costs only memory. |
| A group with changing members pauses for 5.5 s behind a delayed gateway | Not run. It is a pause like [K51](bugs/bug-K51-dead-gateway-holds-leases.md), and loses nothing. |

One case is known only from reading. A QoS 2 retry that the topic's quota refuses loses its receipt. If the quota frees while an earlier attempt is still on a link, both that attempt and the client's repetition are stored.
