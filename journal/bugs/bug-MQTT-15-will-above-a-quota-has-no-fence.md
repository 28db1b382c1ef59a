# MQTT-15: a late publish could follow a will that exceeded a quota

- **State:** fixed
- **Test:** `TestWillAboveTheTopicsQuotaFencesItsConnection` in `internal/broker/topic`
- **Change:** None beyond MQTT-10.

From an independent model tester's lead. It was reproduced on the state machine, and not on real processes.

The fence of [MQTT-10](bug-MQTT-10-publish-after-will.md) is the will's own publish. Above the topic's quota or in the retained reserve, the shard stored the will without it. It now raises the counter there too.
