# FSD-6: a checkpoint's write is refused during a pending token refresh

- **State:** fixed
- **Test:** `TestSaveThatNeedsAPendingTokenIsNotRefused` in `internal/gateway`
- **Change:** See PER-1.

The rest of [PER-1](bug-PER-1-refresh-dropped-at-a-key-rotation.md), found by an independent model tester: `DeleteCheckpoint` returned `ErrForbidden` while the key of the token that permits it was unavailable.

**Cause.** Only the refusals of publishes and subscribes became transient. Those of a checkpoint's saves and deletions now do too.
