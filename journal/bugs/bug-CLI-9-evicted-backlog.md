# CLI-9: `groups` reported an evicted group's acknowledged messages as pending

- **State:** fixed
- **Test:** `TestBacklogOfAnEvictedGroupStartsAtItsCursorAndOmitsItsDeadLetters` in `internal/node`
- **Change:** The pending count and the lag of an evicted group follow its position.

Found by an independent model tester at 8b2de0e.

**Cause.** The measurement read only the lease record. **Fix.** Without one, it reads the cursor that the eviction kept, through a lookup that expires nothing, since it runs outside apply.

The tester's case `eviction` and its control exit with 0.
