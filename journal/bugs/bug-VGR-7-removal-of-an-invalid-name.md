# VGR-7: a client cannot remove a retained message whose topic is no longer valid

- **State:** fixed
- **Test:** `TestRemovalPassesForANameThatIsNoLongerValid` in `client` and `internal/gateway/mqtt`, and `TestPublishOverHTTP` in `internal/gateway/httppublish`
- **Change:** An empty retained publish removes a retained message that 8b2de0e stored under a topic with U+0080 to U+009F or a noncharacter.

It was found by an independent model tester, after an upgrade.

**Cause.** The check of names from [STR-3](bug-STR-3-rejected-strings.md) also applied to removals.

**Fix.** `wire.ValidatePublishedTopic` exempts a removal, for the native protocol, MQTT, wills and HTTP. A client can thus send an empty message under such a name
where no retained one exists. That blocks no subscriber, because every MQTT delivery escapes the name. A check in the shard would have needed a new refusal in `Apply`.

**Elsewhere.** The other new refusal of names is `dead-letter/` ([K22](bug-K22-forged-dead-letter.md)). It keeps no exemption, since a removal there would be a forged dead letter with
an empty payload. Its upgrade step now says to remove such retained messages first.
