# MQTT-12: a gap notice above the client's Maximum Packet Size is dropped

- **State:** fixed
- **Test:** `TestOversizeGapNoticeEndsTheSession` and `TestOversizeRetainedMessageHasANotice` in `internal/gateway/mqtt`
- **Change:** If a gap notice does not fit the client's Maximum Packet Size, its session ends, as for a client without `positions`. A retained message that does not fit now has a `too_large` notice. It needs no `finalize`.

Found by an independent model tester. After a purge, a client with a limit of 128 bytes got Session Present = 1, the next message and no notice.

**Cause.** `replaceDelivery` completed an oversize notice as if the client had acknowledged it.

**Fix.** It starts the session's loss: the remaining messages, a close, and Session Present = 0. That covers the notices of topics, wildcards, groups and single messages.

**Elsewhere.** A client with positions got no notice for an oversize retained message. It now gets one, without a position, since the messages continue after a later one.

**Scripts.** `gap_notice_too_large.py` and its control hold.
