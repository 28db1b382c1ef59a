# K59: the lost zone's test permitted 3 s

- **State:** fixed
- **Test:** `TestLostZoneOnACongestedNetworkKeepsThePauseLimit` in `internal/testing/sim`
- **Change:** None for users. The lost zone is now also checked against the promised 2 s, as the expected failure of K37.

From the project's earlier records. The new test runs the same scenario and seeds, and compares the pause with 2 s. The system does not meet that: see [K37](bug-K37-lost-zone-with-jitter.md).
`TestZoneIsLostAndReturnsOnACongestedNetwork` is unchanged, and still fails above 3 s.
