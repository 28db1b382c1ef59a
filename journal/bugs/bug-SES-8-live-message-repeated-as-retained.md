# SES-8: a resumed wildcard repeated live messages as retained ones

- **State:** fixed
- **Test:** `TestResumedWildcardRepeatsNoLiveMessageAsRetained` in `internal/gateway/mqtt`
- **Change:** A wildcard that resumes before its retained messages are complete no longer gets, as retained, those that it has received live. It needs `finalize`.

Found by an independent model tester. A QoS 2 session got `1, 2, 1` on about 52 topics, without a fault of a node.

**Cause.** The progress of [CLI-8](bug-CLI-8-retained-scan-restarts.md) had each shard's last topic, and not that its pages had ended. The resume listed the later topics before its advanced cursor.

**Fix.** A shard's first live message with the RETAIN flag ends that shard's progress, once the retained messages before it are acknowledged. Recording the end of every shard was rejected: it takes 1,024 entries for each new wildcard.

**Scripts.** `live_message_repeated_as_retained.py` and its control hold.
