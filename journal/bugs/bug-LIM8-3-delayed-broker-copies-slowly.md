# LIM8-3: a delayed broker's backfill kept its smallest window

- **State:** fixed
- **Test:** `TestBackfillOfADelayedBrokerGrowsItsWindow` in `internal/testing/sim`

Found by an independent model tester, in the [pacing of repairs](../repair-pacing.md). No release had it. A host that restarted with a round trip of 60 to 400 ms copied 120 kB/s, so only expiry ended its repair.

**Cause.** The window's first round trip was the cluster's median distance. The window accepts only 25 ms more than its shortest one, and took the rest for a queue.

**Fix.** It starts from the shortest round trip of the last 5 to 10 s on the link to the source (`peer/link/delay.go`). That includes a lasting delay, also one that began after the link did, and still excludes the queue of the snapshots. The tester's case now ends in 8 s.

The first version also took the queue of a full event loop for distance, and failed a seed of [DSN-P1](bug-DSN-P1-three-busy-hosts-recover-late.md)'s test. A node that is full now uses the session's shortest round trip.

**Cost.** A queue that has stood for 5 to 10 s before a backfill counts as distance, as any did in 9bf675b9. At such a round trip, the window grows by only about its least size of 4 KiB per round trip, which was 32 KiB in that release: the simulator copies 21 MB in 21 s at 150 ms.
