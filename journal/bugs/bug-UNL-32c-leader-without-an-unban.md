# UNL-32c: a new leader that lacks an unban cancels the subject's wills

- **State:** documented, and no fault of the server: the ban still holds on that broker, and `unban` has not succeeded.
- **Test:** `TestNewLeaderCancelsALaterWillOnlyIfItLacksTheUnban` in `internal/broker`
- **Behavior:** Until `unban` has succeeded, a broker that has not confirmed it can cancel the subject's wills, also those of new connections.

A lead from reading [UNL-32b](bug-UNL-32b-will-follows-a-ban-after-an-outage.md), which the test confirms. `unban` exits with 0 only after every broker's event loop has the list ([OPR7-3c](bug-OPR7-3c-ban-through-the-previous-release.md)),
and otherwise names the broker. A broker without a catalog session also takes a newer list from any broker that answers its search. So it takes an election within seconds of the unban, or a majority of a shard that is cut off from the catalog.

**Why it stays.** A leader that is cut off cannot tell a ban that has ended from one that holds. If it cancelled nothing without a current list, every outage of the catalog would publish banned subjects' wills.
Each will could store the version of its gateway's list, which would decide the case. That was not built: it changes a stored record for the effect of a command that has reported its failure.
