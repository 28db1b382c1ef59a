# STR-11: a topic at its quota refused the removal of its retained message

- **State:** fixed
- **Test:** `TestRemovalPassesAtTheTopicQuota` in `internal/broker`
- **Change:** The removal of a retained message passes at the topic quota. It needs `finalize`.

Found by an independent model tester at 8b2de0e.

**Cause.** `hasQuota` had no exemption. **Fix.** It uses the rule of [STR-5](bug-STR-5-unadmitted-removals.md), from `VersionExemptRemoval` on, since it changes a result of apply.
A topic exceeds its quota by at most one removal, because the next one finds no retained message.

`retained_removal_refused_at_topic_quota.py` and its control exit with 0.
