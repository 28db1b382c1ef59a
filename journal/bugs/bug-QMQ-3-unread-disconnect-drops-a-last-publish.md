# QMQ-3: an outage dropped a QoS 2 publish whose DISCONNECT was unread

- **State:** fixed
- **Test:** `TestQoS2PublishOutlastsAnOutageWithAnUnreadDisconnect` in `internal/gateway/mqtt`
- **Change:** None: the entry of XMQ-8 covers it.

Found by an independent model tester, as the rest of [ZMQ-5](bug-ZMQ-5-outage-drops-the-save-of-a-last-publish.md): 5 of 20 devices stayed "online".

**Cause.** A further publish waited for the save, with the DISCONNECT behind it. The failed save gave up the first one before the close had found that DISCONNECT.

**Fix.** That decision follows the search. `outage_drops_first_of_two_qos2.py` holds. The unread publish is still dropped ([XMQ-8b](bug-XMQ-8b-long-outage-drops-last-publish.md)).
