# GRP-L1: `seek --to latest` keeps more than 100 ms of backlog after a wait

- **State:** fixed
- **Test:** `TestSeekToLatestKeepsNoBacklogAfterAWait` in `internal/gateway/group`
- **Change:** `group seek --to latest` keeps at most 100 ms of backlog also if it had to wait for a member to leave. It needs no `finalize`.

A lead of an independent model tester, reproduced in the simulator: after 50 minutes of traffic and a wait of 3 s, the group got 225 ms of earlier messages.

**Cause.** The seek looked up the ends of the streams after its wait, at an age for which a broker has thinned its samples.

**Fix.** It finds the cursors first, and writes them after the wait.
