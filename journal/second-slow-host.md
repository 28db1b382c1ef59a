# A second slow host

## Problem

After [holding followers back](held-back-followers.md), [DSN-2](bugs/bug-DSN-2-two-slow-hosts-in-different-zones.md)'s script still failed its limit of 2 s in about a third of the runs.
It caps the input of a first broker, and that of a second one 4 s later. The two share 16 shards with one fast broker, and only those paused for long.
Eleven traced runs took 0.9 to 3.5 s, and four of them more than 2 s. They ran five or six at a time on four CPUs of a busy machine.

## Where the time went

| Seconds after the second cap | What happened |
|---|---|
| 0 to 0.5 | The second host's queue filled, and it was suspected. The first host's queue was full already, with catch-ups |
| 0.5 to 1.2 | It still got all of its traffic, until the quarantine. Its links then had a backlog of 1 to 3 s, the gateway's the longest |
| 0.9 to 2 | The fast broker was elected in the shards that the second host had led, with the first host's vote |
| From the election | It probed the previous leader behind that backlog, and sent the first host all missed entries at once: 200 to 300 kB on one link of 300 kB/s |
| Afterwards | The first follower to report became the only one, even with seconds of backlog. The other was held back |

Two loops made the tail. The gateway's closes of its feeds waited in its backlog, so the slow host still reported readers, got entries for them, and kept that backlog from draining.
And a burst of catch-up could queue for 2 s, which ended the session and caused a larger burst for the other host.

## The attempt, 367f2c70

The shards wait for the shorter of the second host's queue and the first host's catch-up. That commit's `replica/hold_back.go` lists its rules. All of them applied only while a host was quarantined.
The figures are the longest deliveries of the shared shards in 16 seeds of `TestSecondCappedHostKeepsThePauseLimitOfSharedShards`.

| Rules | Median; longest, s |
|---|---|
| Before | 2.0; 2.3, and seven seeds above 2 s |
| Holding back at the suspicion, and no probe of the previous leader | 1.4; 1.8 |
| Also a paced catch-up | 1.3; 1.6 |
| **Also both followers once a commit has waited, and no entries for stale readers** | 1.2; 1.8 |

The last two rules are for TCP, which can starve one connection. The simulated cap has a single queue, and does not show their gain.
Without the pacing and those two, 4 of 15 real runs of several variants collapsed for 4.6 to 17 s, so the first two rules alone are worse than none.

| Rejected | Result |
|---|---|
| Keeping the slow leader while the other follower is slow too | 3.8 to 7.4 s in three real runs. The election only came later, with a larger catch-up |
| Holding back only a secondary chain's follower at the suspicion | A median of 1.4 s against 1.25 s |
| No spare traffic for 2 s after a second quarantine | No gain once the catch-up was paced |
| A longer timeout for the results of such shards | No change in the simulator |

**Wrong guess.** I first ruled out the stale readers, because my trace classified a catch-up after its index had advanced.

## What remained of the attempt

**The script still fails in some runs.** On a busy machine, ten of twelve took 0.6 to 1.6 s, one 2.2 s, and one 12.6 s without a failed publish. We first suspected these rules, but the code before them collapses too.
It was not traced. In those of earlier variants, a backlog of 2 s ended the leader's session with one slow host, since `NeedsBroker` counts the other as part of a quorum. The other's catch-up was then no longer paced, and ended its session in turn.
[A later change](#the-collapse) traced that.

The usual pause is about 1 s. The quarantine takes 0.9 s, and the gateway cannot recall the proposals that it has queued for the previous leader by then.
The first host's catch-up grows with the time between the two faults, and then the second host's queue decides the pause.

With the simulator's fair cap, which fixes a connection's share when a segment enters, this scenario took up to 44 s before the change. I suspect that model, and did not trace it.

## Why it was removed

It [returned](#the-five-rules-again) once the collapse was fixed.
The unchanged script ran alternately on pairs of commits, eight or ten clusters at a time on 32 cores. No run failed a publish. During the second pair, the hypervisor took much CPU time.

| Commit | Runs above 2 s | Their pauses, s |
|---|---|---|
| 62818442, before the [detours'](detours.md) rules | 9 of 24 | 2.0, 2.0, 2.1, 2.1, 2.9, 2.9, 10.5, 10.8, 17.2 |
| 77f8db3c, with those | 4 of 24 | 3.9, 6.3, 6.6, 10.1 |
| 77f8db3c again | 4 of 30 | 2.4, 3.5, 8.6, 14.9 |
| 367f2c70, with the five rules above | 7 of 30 | 2.2, 2.3, 2.5, 2.7, 2.8, 3.1, 7.6 |

The usual pause was about 1.4 s in both of the last rows. So the simulator's gain did not show on real processes, the collapse remained, and a reader of the second host could wait 1.5 s longer.
That does not pay for five more rules in the replication. A fix must first reproduce the collapse, for which the simulator's cap has to starve single connections as TCP does.
The first pair also shows that the detours' rules did not make this scenario worse, as one run had suggested.

## The collapse

With caps of 1,800 kbit/s instead of 2,400, 7 of 12 real runs collapsed. Their traces showed two loops.

- The fast leader ended its sessions with the two slow hosts in turn, and each end caused a burst of catch-up for the other.
  Now no backlog ends a session if the quorum without it needs a quarantined voter. The timeout is unchanged.
- Each slow host quarantined the fast leader, whose link had its longest queue. As a majority, the two then elected one of themselves, as in every traced run above 9 s.
  Now a slow outlier challenges no leader that reports fast round trips to most others.

| Scenario | Before | With both rules |
|---|---|---|
| The unchanged script | 12 of 40 above 2 s, 5 above 5 s, longest 22.5 s | 7 of 40 above 2 s, 0 above 5 s, longest 4.3 s |
| Caps of 1,800 kbit/s | 7 of 12 at 14.6 to 33.1 s | 12 runs of 2.0 to 6.3 s |
| Caps of 2,400 and 500 kbit/s | 8 runs of 2.1 to 8.2 s | 6 runs of 1.7 to 9.3 s |
| Simulated caps of 190 kB/s, 16 seeds | Up to 11.3 s, and one seed with failed publishes | Up to 5.8 s |
| Simulated caps of 260 and 100 kB/s, 12 seeds | Median 10.4 s, longest 15.5 s | Median 12.0 s, longest 18.3 s |

The last row is the cost: a leader waits longer for a host that is far slower than the other.
At 1,800 kbit/s, the first rule alone left 3 of 5 runs above 12 s, and the second alone took 2.9 to 8.6 s in six.
Pacing every catch-up showed no gain. Sending to both followers after a stall made equal caps far worse in the simulator.

### A leader that is slow itself

At first, the second rule applied for 30 s after a host had been an outlier, and the table above is of that version.
A review found that two such followers then kept a slow leader whose report showed fast round trips.

| The leader's fault, with 3 to 9 simulated brokers | Replaced without the rule, s | With the first version, s |
|---|---|---|
| Pauses of 400 ms | 0.9 to 1.4 | Not within 20 |
| A cap that is shared fairly | 0.7 to 1.2 | 0.8 to over 20 |

Now most of the follower's own links must still have a queue, and the leader must report few pauses. That also covers a leader with one other host, which reports a round trip of 0.
The times are then the same as without the rule (`TestFormerOutliersReplaceASlowLeader`). Twelve real runs with caps of 1,800 kbit/s took 2.1 to 8.9 s, and none elected a capped host.
Asking third machines for their opinion of the leader failed: under a fair cap only the followers find it slow, and pauses confirm it only now and then.

## The five rules again

Without the collapse, 7 of 24 traced runs still exceeded 2 s, with four clusters on five CPUs that were half idle. So a lack of CPU time was not the cause. The slowest delivery waited for one of two things:

- The fast leader's only follower was the second host, whose connection TCP starved for 2 to 4 s. The first host was held back, nearly current, and often idle.
- The second host had led the shard. The election ended after 1.2 to 1.4 s, and the first host's catch-up or the probe of the previous leader took as long again.

These runs end 5 to 20 s after the second cap. **H** holds back at the suspicion, **P** sends the previous leader no probe, **C** paces the catch-up, and **R** ignores stale readers.
**V** is the old fifth rule, which uses both followers once a commit has waited. **W** instead uses the held-back one if the other's round trip is above twice its own plus 200 ms.

| Rules | Real, 2,400 kbit/s: above 2 s; mean, s | Real, 1,800 kbit/s: mean; longest, s | Simulated 260 kB/s, s | 190 kB/s, s | 260 and 100 kB/s, s |
|---|---|---|---|---|---|
| None | 7 of 24; 1.6 | 4.3; 8.9 in 12 | 1.1 to 2.4 | 1.8 to 5.6 | 10.1 to 14.4 |
| W | 6 of 10; 2.7 | | | | |
| H, P | 1 of 12; 1.2 | 5.8; 10.9 in 8 | 1.1 to 1.9 | 1.7 to 5.0 | 7.1 to 17.0 |
| H, P, W | 1 of 10; 1.4 | | | | |
| H, P, C, R | 1 of 12; 1.1 | 2.9; 9.1 in 8 | 0.9 to 1.6 | 1.5 to 5.4 | 8.2 to 17.0 |
| Those and V | 0 of 12; 1.2 | 2.9; 6.2 in 8 | 1.0 to 1.8 | 2.0 to 8.4 | 4.7 to 8.6 |
| **Those and W** | 2 of 34; 1.2 | 3.9; 8.3 in 12 | 1.0 to 1.5 | 2.7 to 3.7 | 4.9 to 9.3 |

The simulated columns have eight seeds. W alone is harmful, since it starts catch-ups that nothing paces. I chose W for the simulator's worst cases, and the few real runs at 1,800 kbit/s favor V or neither.
Stopping all spare traffic for 3 s after a second quarantine gained nothing (2 of 20 above 2 s). Requiring both V's and W's condition took up to 6.0 s at 190 kB/s.
Without the rules, and with H and P alone, one seed of the last column counted no shared shard and took 5 and 9 s for the others. It is not in the ranges, and was not traced.

The unchanged script ran in two consecutive batches, six clusters at a time on five CPUs of a busy machine. No run failed a publish.

| Code | Above 2 s | Median, s | Longest, s |
|---|---|---|---|
| Without the rules | 7 of 24 | 1.7 | 3.4 |
| With them | 4 of 30 | 1.3 | 3.6 |

That alone could be chance. With the traced runs, it is 14 of 48 against 6 of 64. Three controls took 0.6 to 0.7 s.
The cost is that a reader of the second host can wait 1.5 s longer.

In both traced runs above 2 s, the previous leader was probed through its queue after all, and the first host's paced window was shared with other shards' catch-ups.

## The previous leader's pre-vote

**Wrong guess.** We first blamed that probe on entries that the successor lacked. A trace of each probe showed another cause, and extra entries make no follower reject an append.
The previous leader resigns at the vote request, which is ahead of the first append in its queue. Its campaign timeout expires between the two, and it asks for pre-votes.
The new leader took that for a loss of contact, stopped its broadcasts and sent a probe. The entries then passed the queue a second time, which took about 1 s.

Now the leader ignores that pre-vote until the previous leader's first report (`awaitsPreviousLeader`). It changes no vote and no commit rule.
The other variant also gave the paced window only to shards without a caught-up quorum, while one of those waited.

| Code | Unchanged script: above 2 s; mean; longest, s | Traced runs that end 4 s after the second cap | Simulated 190 kB/s: mean; longest, s |
|---|---|---|---|
| Before | 2 of 36; 1.33; 3.99 | 2 of 28; 1.40; 2.69 | 3.9; 7.3 |
| **No probe for that pre-vote** | 1 of 36; 1.18; 2.26 | 0 of 18; 1.17; 1.78 | 3.3; 7.7 |
| That, and a priority in the window | | 2 of 18; 1.34; 2.89 | |

The script ran alternately, four or six clusters at a time on seven CPUs of a busy machine, and no run failed a publish. The simulator ran 16 seeds, and with 260 kB/s the change made no difference there.
The real runs' difference alone could be chance. The change stays because it removes a traced round trip with one condition. The priority showed no gain and was dropped.

**What remains.** The script still fails now and then, and its run of 2.26 s was not traced. The election ends 0.8 to 1.4 s after the cap. The previous leader's queue is then about 1 s long, and the first host's catch-up takes about as long.
