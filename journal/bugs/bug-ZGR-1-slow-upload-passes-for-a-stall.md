# ZGR-1: a slow upload passes for a stall

- **State:** fixed
- **Test:** `TestSlowUploadIsNoStall` in `internal/gateway`
- **Change:** See PER-8. No release had this bug.

A regression of [PER-8](bug-PER-8-stale-copies-use-the-rate.md), found by an independent model tester: at 1 Mbit/s, a message of 250 KB was uploaded four times and then refused.

**Cause.** A frame's transit age includes its own upload.

**Fix.** Only the age at the end of 700 ms without input counts, and only first attempts are rejected. A payload above 16 KiB is rejected only after a pause of the gateway itself.
