# HOS9-3: the publishing gateway's wall clock decided the expiry of a saved message

- **State:** fixed
- **Test:** `TestPublishersWrongWallClockShiftsNoExpiryAcrossAStop` in `internal/testing/sim`; `TestMedianReplacesOnlyAWrongWallClock` in `internal/base/clustertime`

Found by an independent model tester. One of three hosts was 2 minutes behind. After a shutdown, its message of 100 s was dropped at the age of 10 s. With that clock ahead, one arrived after its expiry.

**Cause.** Across a stop, the age is the agreed wall clock minus the timestamp, which was the gateway's own clock.

**Fix.** A gateway whose clock is over 1 s from the [median of its linked machines](../cluster-time.md#the-start-of-an-interval) stamps that median: on messages with an expiry, wills, dead letters and redeliveries. With at most 2f machines it keeps the previous median. If it has had none, it takes the fastest clock, which can only delay an expiry.

**Cost.** On a host with a wrong clock, the timestamps of messages with and without an expiry differ by that error.

**Limit.** A gateway that has a link to no other machine has only its own clock. A publish that waits for a leader is stamped again.
[HOS9-3b](bug-HOS9-3b-slow-clock-of-two-hosts.md) and [HOS9-3c](bug-HOS9-3c-previous-release-uses-no-median.md) remain.
