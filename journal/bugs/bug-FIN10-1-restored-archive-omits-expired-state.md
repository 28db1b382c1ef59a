# FIN10-1: the archive of a restored broker omits the expired state of a latest-only filter

- **State:** open
- **Outcome:** not reached
- **Test:** `TestLatestOnlyFilterHasExpiredStateAfterOneBrokerIsRestored` in `internal/testing/sim`
- **Known issue:** If one broker restarts from a copy of its data directory that was taken after a shutdown, and another shutdown follows, a latest-only filter that resumes from behind the window can miss retained messages and removals without a gap notice. The brokers keep them, and a new subscription with `WithRetained` gets them. Start a single broker with an empty directory instead of a copy.

An independent model tester found it in the release's last record, after the code was frozen. No other open bug covers it: MQT7-2c is a needless gap, and K9f needs a loss beyond f.

## How it showed

A Go subscriber with `WithRetained` and `WithLatestOnly` never got one of 1,901 topics, and no gap. `ReadRetained` had the message. The tester then repeated the fault with a retention of 15 s:

| Faults | Runs with the bug | Subscribers with wrong state |
|---|---|---|
| A shutdown, a copy of one host's directory, a start, and that host's restart from the copy; repeated | 4 of 4 | 22 of 280 latest-only, with up to 184 topics missing or stale; 0 of 40 ordinary |
| The same without the copy | 0 of 3 | 0 |

## Cause

1. A broker that finds its directory to be a copy marks the files as restored. `restoreState` then calls `ForgetStop` on each saved state, since a later run may have followed the backup.
2. The broker is a survivor at the next shutdown, so those states become archives without a stop. `installArchive` replaces one only if its generation is still within the window. The others stay until about 60 s of running time after they have left it.
3. A resume at a cursor of such a generation reads the archives, if a later ended generation has unexpired messages. The scan of the restored archive passes the expired messages, which needs no notice for a latest-only filter.
4. `scanWithExpiredState` takes any archive without a stop for one that a loss has ended (`endsInLoss`). It adds no expired state, since it expects a notice of that loss to follow.
5. No notice follows: the current generation has inherited the stop from the other brokers, and answers the next scan with `GapRestart`. The cursor has passed the messages, so no later scan lists them.

Three runs on real processes logged each latest-only scan that ended in an archive without a stop. There were 247, and two of the runs had subscribers with wrong state. The first logged scans were all on the restored host, and passed wholly expired archives.

The simulator's seeds have no restore of a single broker beside latest-only subscribers. Without the restore mark, 470 seeds with absent subscribers, repeated shutdowns, crashes, isolation and rolled-back files showed nothing.

MQTT sessions and Server-Sent Events were not tested. Their latest-only filters use the same scan, so they are probably affected too.

## Proposed fix

Let the current generation decide whether a loss follows, as it does for the notice. `endsInLoss` must be false if its restart history has the archive's generation. With that condition added, the test's subscriber gets the message. No other test was run with it.

A complete fix also covers a broker whose replica is absent or still inherits, and so has no history to ask. It must answer `FetchUnavailable` if the scan has passed removed messages, as it does for a stopped archive. That must not block a reader after a real loss, which needs a test. No frame or file changes.
