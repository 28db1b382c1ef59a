# GRP-6: `group redeliver` succeeded for a group that does not exist

- **State:** fixed
- **Test:** `TestRedeliveryToAnAbsentGroupFails` in `internal/gateway/group`
- **Change:** `group redeliver` fails for a group that does not exist.

Found by an independent model tester at 8b2de0e.

**Cause.** Unlike a seek and a deletion, a redelivery never read the group. **Fix.** It needs a membership record, or the tombstone of an evicted group.

`redeliver_to_absent_group.py` and its control exit with 0.
