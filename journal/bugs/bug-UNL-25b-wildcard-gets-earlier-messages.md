# UNL-25b: a wildcard whose shard was silent at its SUBSCRIBE can get earlier messages

- **State:** open
- **Test:** `TestProvisionalCursorStartsAtTheOldestMessageWithoutALinkToARecordedBroker` in `internal/gateway/mqtt`
- **Known issue:** If a shard was silent from a wildcard's SUBSCRIBE until its MQTT session's last save, and the next gateway reaches none of that save's brokers, the session also gets that shard's messages from before the SUBSCRIBE.

The half of UNL-25 that [COG-11](bug-COG-11-seek-after-a-shutdown.md) has left, by an independent model reviewer. It is the case of PHO-13b, which argues that [no complete fix is possible](bug-PHO-13b-provisional-cursor-without-a-clock.md#no-complete-fix-is-possible): without a clock that both gateways can read, only the earliest start skips nothing.

The test has one such clock left, since the other brokers are reachable. A record with every broker's clock would pass it.
