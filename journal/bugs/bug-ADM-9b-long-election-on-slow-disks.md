# ADM-9b: an election of the catalog on slow disks delayed repairs

- **State:** fixed
- **Test:** `TestTermAndVoteAreStoredInOneTransaction` in `internal/catalog/raftstore`; `TestVoterWithASlowDiskIsNamedAndReplaced` in `internal/catalog`
- **Change:** A vote takes one transaction instead of three. A voter whose fsync stays above 200 ms for 10 s is replaced, or listed as `disk_slow` if no machine can take its vote.

What remained of [ADM-9](bug-ADM-9-no-election-on-slow-disks.md) after the fix of [ADM-9c](bug-ADM-9c-slow-votes-repeat-the-election.md). With 300 to 700 ms per fsync, an election took up to 16 s, and `status` named the disk only once an operation had taken 5 s.

**Cause.** The Raft library stores the term, the vote's term and the candidate separately, each with two fsync calls.

**Fix.** The store keeps both terms in memory until its next write. A term alone promises nothing: an election counts only stored votes, and a commit only entries of the leader's own term.

With 800 ms per write on two of three voters, 12 elections between agents in one process took 8.0 to 17.6 s before the fix, and 5.6 to 6.4 s with it. It was not run on real processes.

**The barrier.** A new leader then waited for its no-op and a barrier, three transactions in a row, before it accepted sessions. It needs that only to apply the changes of earlier terms, and an idle catalog has none left.
Without it, 12 such elections took 2.6 to 4.2 s, against 4.0 to 7.2 s in the same run. `TestNewLeaderNeedsABarrierOnlyForAnUnappliedChange` covers both cases.

**Limit.** If a change was in flight when the leader failed, or all voters have restarted, the election still waits for the barrier.
