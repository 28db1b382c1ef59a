# MOB-2: a latest-only subscriber kept replaced and removed retained state

- **State:** fixed
- **Test:** `TestLatestOnlyResumeHasTheRetainedStateAfterAnyAbsence` in `internal/gateway/mqtt`

Two independent model testers found it, in MQTT as MOB-2 and in the SDK as API-8. A retained price changed while the subscriber was away for longer than a window or a rule. It resumed with the old price and no notice.

**Cause.** A resume read only the stream, and a latest-only reader passed expired messages silently.

**Fix.** A topic's last message is delivered from the retained set once the stream has lost it, and a removal from a bounded list of tombstones. What a shard cannot list is a gap. [The design](../latest-only.md#state-that-has-left-the-stream) has the options.
`TestLatestOnlyResumeHasExpiredStateAlsoAfterAShutdown` covers the SDK and archives, and `TestForgottenRemovalIsAGapForLatestOnly` the notice.

**Failed attempt.** The first version read a topic's state at its first gap, and dropped the answer while a second gap, of a restart, was still to come. It also looked for retained messages in an archive, which has none.

**Cost.** Up to 64 KiB per shard, a snapshot section, an inherited entry and a record operation of version 7. A topic's gap costs one read through the log, and a scan behind an expiry visits the retained messages that match.
