# SIM-LAT: a latest-only wildcard gets its expired state twice

- **State:** open
- **Test:** `TestRepeatedSubscribeSendsExpiredStateOnce` in `internal/gateway/mqtt`
- **Known issue:** If an MQTT client resumes a latest-only wildcard and repeats its SUBSCRIBE at once, a retained message that it has missed, and that has left the retention window, can arrive twice in a row. No older message follows a newer one.

Seeds 200354 and 201314 of `TestMQTTSeedsWithLatestOnly` showed it at a17e376f, 2 of 1,500. The test also shows it at 1fd932e1.

**Cause** (read in the code). The retained page omits a message that follows the cursor only while its stream still has it. The scan returns the same message as expired state (`gateway/filterfeed/expired_state.go`), and neither knows of the other.

No fix was tried. The subscription would have to remember the positions of its pages until each shard's scan has ended.
