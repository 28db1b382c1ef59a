# ZMQ-5: an outage dropped a persistent session's QoS 2 publish before a DISCONNECT

- **State:** fixed
- **Test:** `TestQoS2PublishBeforeADisconnectOutlastsAnOutageOfItsSession` in `internal/gateway/mqtt`
- **Change:** None: the entry of XMQ-8 covers it.

Found by an independent model tester, as the rest of [XMQ-8](bug-XMQ-8-outage-drops-last-publish.md): 20 of 20 devices stayed "online".

**Cause.** The first attempt waits for the save of its receipt, and a failed save gave up the publishes.

**Fix.** That save is repeated for 30 s, under the conditions and the memory limit of XMQ-8.

**Scripts.** `outage_drops_persistent_qos2.py` holds.
