# K61: three tests checked less than before

- **State:** open
- **Test:** `TestWindowDelaysOnlyRetriesAfterBusy` in `internal/sdk/producer`
- **Known issue:** After "busy", the SDK repeats up to 256 publishes at once instead of 100.

From the project's earlier records. Each earlier check is restored.

| Test | Now |
|---|---|
| The backfill's window | All five cases of `TestBackfillWindowYieldsOnlyToDelayThatItCauses` again converge after one probe, which now replaces the shortest round trip from before it |
| The retries after "busy" | More than 100 at once is an expected failure. The exact count is still asserted |
| The second dial | `TestSecondDialFollowsAnUnansweredOneWhateverTheKeepalive` covers the unanswered dial again, for the same three keepalives, with exact times |

No promise names the limit of the retries.

**Failed attempt for the retries.** A limit of 100 passed the simulator's overload scenarios, but lengthens a pause. While a producer's 250 topics were answered "busy", each waited up to 3 s for its next attempt instead of 1 s,
and 500 topics 5 s instead of 2 s. The limit stays at 256.
