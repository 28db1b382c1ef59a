# VSE-5: a resume repeated received QoS 0 messages as retained ones

- **State:** fixed
- **Test:** `TestResumedWildcardRepeatsNoArrivedQoS0MessageAsRetained` in `internal/gateway/mqtt`
- **Change:** None: no release had this bug.

Found by an independent model tester. A session with one unacknowledged retained message got `1, 2, 3` twice.

[MQTT-8](bug-MQTT-8-omitted-retained.md) sends a retained QoS 0 message again although it has arrived, because a SUBSCRIBE asks for it. A resume without a SUBSCRIBE did so too, and no longer does.

**Scripts.** `live_qos0_repeated_as_retained.py` and its control hold.
