# CORE-6: a start on a full disk blocks a later re-creation

- **State:** fixed
- **Test:** `TestStartOnAFailedDiskLeavesItsSuccessorAProof` in `internal/catalog`
- **Change:** The same as OPS-9.

Found by an independent model tester. [OPS-9](bug-OPS-9-unsaved-start-blocks-recovery.md) has the cause, the fix and the results.
