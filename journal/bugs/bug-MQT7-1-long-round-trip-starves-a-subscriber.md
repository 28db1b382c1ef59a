# MQT7-1: the send window starved a subscriber with a round trip of 0.9 s or more

- **State:** fixed
- **Test:** `TestFeedKeepsUpOnARoundTripAboveASecond` in `internal/gateway/mqtt`

An independent model tester found this regression of the [send window](../send-window.md). At a round trip of 1.2 s, a feed of 50 kB/s was 30 s late after 40 s.

**Cause.** The window held what had been acknowledged in one second, which on such a path is less than the window itself.

**Fix.** The period is now at least two round trips, up to 8 s. A full window that does not grow measures its round trip: it awaits all acknowledgments, and then times 1 KiB.
The kernel's least round trip, which the report proposed, follows a rise only after minutes, as when a phone falls back to a slower network. Its smoothed one includes the window's own queue.
`TestLastingBacklogDoesNotGrowTheWindowOfASlowLink` checks that a slow link does not pass for a long one.

**Cost.** A saturated link idles for up to two round trips in ten periods. On a long path, a new feed falls behind until the window has grown.
