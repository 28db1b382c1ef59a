# QMQ-7b: a broker could take 64 MiB more memory for good

- **State:** fixed
- **Test:** `TestBallastStaysUntouchedAfterACollectedBlock` in `internal/node/host`
- **Change:** A broker's heap ballast no longer becomes resident at times.

An independent model tester read the mistake of [QMQ-7](bug-QMQ-7-memory-peak-at-start.md) in the ballast too. The test confirms it: the peak grew by all 64 MiB. It was not observed on a running broker.

**Cause and fix.** The runtime clears a whole block that starts on used pages. The ballast is now 64 blocks of 1 MiB. Both tests run in a process of their own, since a peak never falls.
