# STA10-1: `recover` failed on the broker whose registration waited for it

- **State:** fixed
- **Test:** `TestRecoverWorksOnTheBrokerWhoseRegistrationWaitsForIt` in `internal/catalog`

An independent model tester found it in 2 of 2 runs. A broker with an empty directory was refused while shards waited for its files ([LAS9-1](bug-LAS9-1-remove-of-the-last-survivor.md)), and its log advised `recover`. On its own admin port, that command reported no reachable leader and advised `--catalog`, which answered that the catalog has a leader.

**Cause.** A node sent the operator's queries only to the leader of its session, and a refused broker has none.

**Fix.** It also sends them to a leader that has deferred its registration. Its own readiness and stop checks still need a session.

The tester's three hosts no longer need `recover` at all ([STA10-3](bug-STA10-3-refusal-of-an-empty-directory.md)). So the fix was checked on the six hosts of LAS9-1, where the refusal remains.
