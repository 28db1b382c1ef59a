# REG-1: a kill among 9,000 wide filters stopped unrelated topics again

- **State:** fixed
- **Test:** `TestWorkCausedByHandshakesDoesNotLengthenTheirTurn` in `internal/driver/scheduler`
- **Change:** None for users: 582e50a9 caused it, and no release has that fault.

Found by an independent model tester, with [the scripts of earlier reports](../release-scripts.md). The script had passed when [the wide filters](../wildcards.md) were redesigned.

**Cause.** 582e50a9 gave a backlog of handshakes [a quarter of the rest of the iteration](../many-groups.md), up to 10 ms. A step of that class that opens or moves a wide filter only writes a frame.
The brokers' work on its 1,024 shards, and the gateway's on their answers, takes several times as long, and runs in `Poll` and in peer reads, which have no limit. So each turn lengthened the next one.
Iterations reached 80 to 94 ms, and the round trip between the two survivors 205 to 260 ms. They quarantined each other, which moved all their feeds, and their link then timed out.

**Fix.** Only catch-ups get the share. They were what the groups had waited for.

Three hosts and the checker shared six CPUs of a busy machine. Each cell has all of its runs, in seconds. A star marks a run that overlapped with another one on those CPUs.

| Build | Other topics' longest pause | The killed node's sessions | 1,000 groups after a kill, on three CPUs |
|---|---|---|---|
| d8674b46, before the share | 0.96, 1.97* | 4.5, 6.9* | Not run |
| 41f1ee7c, profile-guided | 19.8, 15.9; 9,250 and 14,000 refusals | 33.5; not read | Not run |
| The same share, not profile-guided like the next five | 1.95 | 5.7 | 2.7, 3.9 |
| No share | 0.37*, 0.36 | 24.5*, 4.7 | 5.9, 1.4 |
| Both shares end at 1 ms | 0.38 | 4.9 | 0.8, 4.1 |
| Both end at 2 ms | Not run | Not run | 3.9, 0.9 |
| That of handshakes ends at 1 ms | 0.49, 1.54; the survivors quarantined each other in the second | 3.9, 4.4 | 0.7, 3.9 |
| **Only catch-ups have one** | 0.32, 0.08 | 5.4, 4.1 | 2.0, 2.5 |
| The same, profile-guided | 0.11, 0.08 | 4.2, 5.7 | Not run |

The groups' runs are too noisy to rank the options, and the manual's figure for them was not measured again on a quiet machine. The test covers only the scheduler's rule, and no test in CI has this load.

**What remains.** Only the quantum limits how fast a gateway asks for feeds. If the survivors quarantine each other for another reason, all feeds still move at once. A window of unanswered feed updates per broker would bound that, and was not built.
