# STR-3: one message with an unusual character blocks stock MQTT subscribers

- **State:** fixed
- **Test:** `TestRejectedCharactersAreOmittedFromProperties`, `TestTopicWithARejectedCharacterIsRefused`, `TestStoredTopicWithARejectedCharacterIsEscaped` and `TestStockClientsReceiveMessagesWithAnyHeader` in `internal/gateway/mqtt`
- **Change:** MQTT subscribers get a message without any header that has a control character (such as a line feed), a Unicode noncharacter or U+FEFF; move such text to the payload. A publish to a topic with U+0080 to U+009F or a noncharacter is refused, and such a stored name arrives percent-encoded. It needs no `finalize`.

Found by an independent model tester. After a header with a line feed, or a topic with U+0085, `mosquitto_sub` dropped its connection; at U+FEFF in a property, Paho Python's loop ended.
The session repeated the message at each resume, so 5 to 17 of 20 later messages of another subject arrived.

**Cause.** The gateway sent every string that MQTT does not forbid. Section 1.5.4 also lets a receiver reject controls and noncharacters. Topics were checked only for ASCII controls.

**Fix.** The check is made where a packet is built (`strings.go`), so it covers stored and retained messages, wills, dead letters, members of groups, and all three ways to publish.

- A user property, Content Type, Response Topic or `publisher` with such a character is left out. An escaped subject could equal another subject.
- A topic is percent-encoded, so that the message is not lost and two names stay distinct. A client whose own filter has such a character gets the exact name.
- `wire.ValidatePublishedTopic` refuses new ones at ingress. `wire.ValidateTopic` is unchanged, because replicas apply it to filters in commands and snapshots, and operators need it to purge the stored names.

**Elsewhere.** Reason strings use the same set, although those that were read already quote a client's text. An empty Response Topic, and a Payload Format Indicator of 1 on other bytes than UTF-8, are left out too.

**Scripts.** `control_character_blocks_subscriber.py` and its control hold.

**Cost.** An MQTT client that accepts a line feed in a user property no longer gets that property. Each delivery scans its topic once more; that was not measured.

`TestObservability` published to a topic with U+009B to check that `top` quotes it. It now uses U+202E, which a topic may have and the same quoting must escape.
