# K61: three tests checked less than before

- **State:** fixed
- **Test:** `TestWindowDelaysOnlyRetriesAfterBusy` in `internal/sdk/producer`

From the project's earlier records. Each earlier check is restored.

| Test | Now |
|---|---|
| The backfill's window | All five cases of `TestBackfillWindowYieldsOnlyToDelayThatItCauses` again converge after one probe, which now replaces the shortest round trip from before it |
| The retries after "busy" | At most 64 at once. The exact count and the interval are asserted |
| The second dial | `TestSecondDialFollowsAnUnansweredOneWhateverTheKeepalive` covers the unanswered dial again, for the same three keepalives, with exact times |

No promise names the limit of the retries.

**Failed attempt for the retries.** A limit of 100 passed the simulator's overload scenarios, but lengthens a pause. While a producer's 250 topics were answered "busy", each waited up to 3 s for its next attempt instead of 1 s,
and 500 topics 5 s instead of 2 s.

**Fix.** That attempt had limited the rate with the burst. The rate now stays at one window per second, which is 256 at first, and it is spread over bursts of at most 64.
`TestSmallBurstsDelayNoRetryAfterBusy` checks that 250 and 500 topics still wait at most 1 and 2 s. With bursts of 100, one of 250 topics waited 1.17 s, since 100 does not divide 256.

**Cost.** The 256th topic's first retry is up to 750 ms later. An acknowledgment shortens the next interval, instead of releasing one more retry at once.
