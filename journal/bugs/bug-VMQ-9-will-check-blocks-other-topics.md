# VMQ-9: the check of a will blocked a connection's publishes to healthy shards

- **State:** fixed
- **Test:** `TestPublishToAnUnavailableWillTopicDelaysNoOtherTopic` in `internal/gateway/mqtt`
- **Change:** An outage of a will's shard delays only the publishes to that shard. No release had this bug.

Found by an independent model tester, in the fix of [VMQ-4](bug-VMQ-4-counter-after-will.md): 19 or 20 of 30 messages on a healthy topic arrived.

That fix held the whole producer until the will had been read. Now only the attempts on the will's topic wait, and a failed read fails them as their shard would have.

`will_check_outage.py` and its control exit with 0, with counters and before `finalize`. `named_publish_after_will.py` still does.
