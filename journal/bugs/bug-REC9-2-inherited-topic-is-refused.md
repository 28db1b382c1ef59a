# REC9-2: after a shutdown, a subject at its share was refused existing topics

- **State:** fixed
- **Test:** `TestPrincipalAtItsShareReadsTheTopicsOfAStoppedGeneration` in `internal/broker`
- **Change:** From peer protocol 7 on, the record that replaces an inherited head is charged to the head's principal.

Found by an independent model tester. `hivelane sub --earliest` exited with 1, and a resumed MQTT session got DISCONNECT 0x97. 9bf675b9 does not have it.

**Cause.** The admission of a feed, and of an MQTT SUBSCRIBE's lookup, took a topic with only an [inherited head](../inherited-heads.md) for a new one. The record was then charged to the reader, and not to the topic's creator as before the shutdown.

**Fix.** Such a topic counts as existing, and its record stays in its creator's share. A shard that still inherits refuses no feed, since the topic may be in a later part: it closes the feed, which egress opens again (`TestFeedIsNotRefusedBeforeItsTopicIsInherited`).

The other readers of the topic table were checked. Each one either needs a message of this generation, restores the head, or reads the archives too.

**Cost.** The record takes about 150 bytes without admission. So a broker that has reached its whole memory limit still refuses it (`TestExhaustedBrokerCreatesNoRecordForAnInheritedTopic`).

`stored_topic_is_refused_after_a_start.py` and its control exit with 0.
