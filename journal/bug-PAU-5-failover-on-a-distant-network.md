# PAU-5: a failover takes 3 s at a round trip of 380 ms

- **State:** open
- **Test:** `TestHostHangsAfterAllRoundTripsHaveJumped` in `internal/testing/sim`
- **Known issue:** If the round trip between all hosts rises to 320 to 380 ms, a host's hang pauses delivery for up to 3.7 s. The start of that delay can pause it for up to 3.2 s.

Found by an independent model tester on real processes. Two runs with a host's kill and another's hang paused for 3.2 and 3.7 s, and for 2.8 and 3.1 s on 8b2de0e.
All of 40 simulated seeds exceed 2 s, with a median of 2.9 s. Undoing [K30](bug-K30-distance-passes-for-congestion.md)'s fix changed none of them. They were not traced; [K37](bug-K37-lost-zone-with-jitter.md) is a similar case.

The start of the delay paused for 2.7 and 3.2 s in two of five real runs, and failed 99 publishes in a third. None of five did on 8b2de0e, so that may be a regression.
The simulator does not show it: 40 seeds paused for at most 0.6 s there.
