# DSN-L4: each stall of a node moves its trunks there and back

- **State:** fixed
- **Test:** `TestStallsOfNoisyNodesCauseFewDials` in `internal/peer/trunk`

An independent model reviewer of the design read this feedback loop in the code. The last fleet had lost 41,000 trunks.

**Cause.** A sibling dialed all trunks of an owner that was 75 ms late, even if it had just been paused itself, and the owner took them back after 3 s. The handshakes took more of the CPU time that the host lacked.

**Fix** (`peer/trunk/owners.go`). A node that was paused in the last second takes nothing from a sibling whose ring is still open. A node that pauses after it has taken trunks back takes no more for a minute. The first stall is handled as before.

The table has the sums of three seeds, with 8 simulated hosts of 3 brokers for 60 s. Stalls are uniform up to their maximum.

| Stalled nodes; mean interval; longest stall | Dials: before; the second rule; both | Sessions lost: the same |
|---|---|---|
| One; 5 s; 250 ms | 54; 27; 27 | 0; 0; 0 |
| One host; 1 s; 250 ms | 377; 377; 139 | 18; 18; 0 |
| One host; 1 s; 500 ms | 881; 881; 328 | 1,258; 1,258; 1,068 |
| One host; 0.3 s; 300 ms | 983; 983; 101 | 42; 42; 60 |
| All; 5 s; 250 ms | 1,039; 728; 718 | 10; 26; 0 |
| All; 1 s; 250 ms | 2,362; 2,255; 1,088 | 64; 62; 40 |
| All; 2 s; 500 ms | 3,767; 3,900; 2,521 | 2,949; 2,774; 3,778 |

**Cost.** If an owner hangs within a second of its sibling's pause, its trunks move only when its ring times out, which can end other sessions. The last row shows that. These dials cost no simulated CPU time, so the table omits their effect on the next stall.
