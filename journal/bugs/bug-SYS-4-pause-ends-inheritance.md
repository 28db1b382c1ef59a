# SYS-4: a short pause ended a slow inheritance

- **State:** fixed
- **Test:** `TestInheritanceOutlastsShortPausesOfItsSourceBeyondTheArchivesLifetime` in `internal/broker`
- **Change:** A re-created shard waits 30 s from the last part that its survivor has sent, and then continues the copy where it was. It needs no `finalize`.

Found by an independent model tester.

A pause of 4 s, 36 s into the copy, lost about 4,000 of 28,000 retained messages. The timeout counted from the election, and a closed session restarted the copy.

Each part now renews the timeout, and a new session repeats only the open request. `short_pause_ends_inheritance.py` and its control exit with 0.
