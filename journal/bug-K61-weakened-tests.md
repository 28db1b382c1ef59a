# K61: three tests checked less than before

- **State:** open
- **Test:** `TestBackfillWindowYieldsOnlyToDelayThatItCauses` in `internal/broker`, and `TestWindowDelaysOnlyRetriesAfterBusy` in `internal/sdk/producer`
- **Known issue:** Beside live traffic that delays it, a backfill reaches its full speed one probe (2 s) later than it once did. After "busy", the SDK repeats up to 256 publishes at once instead of 100.

From the project's earlier records. Each earlier check is restored.

| Test | Now |
|---|---|
| The backfill's window | Four of its five cases again converge after one probe, as ordinary assertions. The delay of live traffic needs two, since the shortest round trip is remembered for that long: an expected failure |
| The retries after "busy" | More than 100 at once is an expected failure. The exact count is still asserted |
| The second dial | `TestSecondDialFollowsAnUnansweredOneWhateverTheKeepalive` covers the unanswered dial again, for the same three keepalives, with exact times |

No promise names the two limits, and neither mechanism was changed.

**Failed attempt for the retries.** A limit of 100 passed the simulator's overload scenarios, but lengthens a pause. While a producer's 250 topics were answered "busy", each waited up to 3 s for its next attempt instead of 1 s,
and 500 topics 5 s instead of 2 s. The limit stays at 256.
