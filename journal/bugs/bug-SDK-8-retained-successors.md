# SDK-8: `WithRetained` skips the stored messages that follow the retained one

- **State:** fixed
- **Test:** `TestRetainedMessageIsFollowedByEveryLaterOne` and `TestExpiredSuccessorOfARetainedMessageIsAGap` in `internal/testing/sim`
- **Change:** `WithRetained` delivers each topic's stored messages after its retained one, or a gap notice if some are gone. It needs the new SDK and `finalize`; an application that mixes retained and other messages on a topic now receives those of the window.

It was found by an independent model tester: a retained snapshot, two updates, the subscribe and a third update gave the sequences 1 and 4.

**Cause.** The retained pages had only retained messages, and the stream started at its end.

**Fix.** On request, a page follows each retained message with its successors before the cursor (`topic/retained_successors.go`). A client's progress then names a topic and a position, so a resume continues inside a topic, even if its retained message has been
replaced. Missing successors give one notice per shard. The request and the progress are names that the previous release sorts correctly and otherwise ignores. `ReadRetained` does not ask, and neither does MQTT, whose standard sends only the retained message.

Starting the stream earlier was rejected, since it would replay the other topics' old messages.

**Limits.** An idle topic is [SDK-8b](bug-SDK-8b-successors-of-an-idle-topic.md). A resume cuts its names only if they exceed the frame, which takes more than 1,024 unfinished shards with long names.
A cut topic is read again from its retained message, so its remaining successors are skipped if that message was replaced at just that time.

**Scripts.** `retained_skips_later_messages.sh` and its control exit with 0.
