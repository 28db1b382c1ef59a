# K22: a client can forge a dead letter, and so a redelivery

- **State:** fixed
- **Test:** `TestClientCannotPublishADeadLetter` and `TestClientCannotMarkAMessageAsARedelivery` in `internal/gateway/mqtt`
- **Change:** A publish or a will to a topic that starts with `dead-letter/` is refused, whatever the token permits; move any such topics of your own first. A publisher's header `dead-letter-position` is removed. Both hold once every gateway is upgraded, and need no `finalize`.

From the project's earlier records. `group redeliver` delivers a dead letter with the topic, position and publisher that its name and headers state, and any client with the permission could store one.

**Cause.** Dead letters are on ordinary topics, and only a sentence in the documents kept clients from them.

**Fix.** `wire.ValidatePublishedTopic` refuses the prefix for the native protocol, MQTT, wills and HTTP. Groups propose their dead letters directly.
One that a client stored through a gateway of the previous release is still trusted until it leaves the retention window.

**Elsewhere.** Handlers are told to accept a message with `dead-letter-position` as a redelivery, so ingress removes that header.

`TestDeadLetterIsNotPublishedAgainByAnotherGroup` published its dead letters as a client. It now stores them as a group does, with the same checks. There was no script for this bug.
