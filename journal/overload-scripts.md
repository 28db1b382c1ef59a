# The scripts of the overload bugs, against the release

A fleet with a million phones takes about 90 core-hours, so it follows only once the testers' scripts of the overload bugs pass three runs each, with their controls.
Each candidate commit gets one such series, and every series is recorded here.

## At 48f31669

9bf675b9 and the candidate ran alternately on an otherwise idle machine of 32 cores. Up to six scripts ran at a time, each on its own CPUs. During the second pair, the hypervisor took CPU time.
Cells have the longest pause in seconds unless they say otherwise, and a failed run is bold.

| Scenario | 9bf675b9 | Candidate | Its control |
|---|---|---|---|
| A zone's loss and return on capped links (DSN-1) | **23.1; 8.1; 13.8** | 0.5; 0.2; 0.2 | 0.1; 0.1; 0.1 |
| The same without a repair (DSN-4) | 0.6; **28.0; 12.2** | **3.1**; 0.1; 0.2 | The same |
| Two slow hosts (DSN-2) | **18.6; 24.1; 25.0** | 1.0; **3.9**; 1.2 | 0.5; 0.6; 0.6 |
| A host returns to busy survivors, from 25 s later (LIM-8) | 0.2; **43.8**; 0.03 | 0.05; 0.06; 0.03 | 0.06; 0.09; 0.05 |
| A failover beside readers of histories (LIM-4) | 0.01; **8.6; 9.3** | 0.08; 0.10; 0.02 | 0.02; 0.01; 0.01 |
| A large shard's snapshot (TOP-5) | **3.8; 3.9; 3.9** | 0.05; 0.08; 0.06 | 0.02; 0.02; 0.03 |
| Phones that stay on a starved gateway (LIM-6) | **1,000; 1,000; 1,000** | 0; 0; 0 | 0; 0; 0 |
| Clients that wait over 2 s in a silent zone (TOP-4) | **9; 12; 8** | 0; 0; 0 | 0; 0; 0 |
| Shards that two brokers share after growth, of at most 25% (TOP-3) | Not run | 25; 25; 25% | 13; 13; 13% |
| Refusals beside stalled readers (LIM-7) | Not run | 0; 0; 0 | 0; 0; 0 |

The last two rows ran on a busy machine. Two scenarios failed once, so no fleet ran with this commit.

Three runs show little of a tail. The zone's script also ran 24 times per commit, eight at a time: it paused for over 2 s in 3 runs at bd582c56 (2.7, 3.5 and 7.1 s) and in one at 16a4c01e (4.1 s).
One run of each was incomplete. On a busy machine, it failed 3 of 16 runs of that day's commits, and LIM-8's failed 1 of 12.

## At 77f8db3c

No series ran, since the script of the two slow hosts still [failed 8 of 54 runs](second-slow-host.md#why-it-was-removed), with pauses of up to 15 s. Three passing runs would have been luck.
Slow brokers are what decided the earlier fleets, so the million phones wait for that fix ([DSN-2b](bugs/bug-DSN-2b-shards-of-two-slow-hosts-can-collapse.md)).

## At 6fce807d

This commit has [both later changes](second-slow-host.md) for two slow hosts. Five scripts ran at a time on an idle machine of 32 cores, each on its own CPUs. All 27 controls passed.

| Scenario | Three runs |
|---|---|
| A zone's loss and return on capped links (DSN-1) | 1.05; 0.12; 0.27 s |
| The same without a repair (DSN-4) | 0.34; 0.33; 0.11 s |
| Two slow hosts (DSN-2) | **2.02; 2.30;** 1.47 s |
| LIM-4, LIM-6, LIM-7, LIM-8, TOP-3, TOP-4 and TOP-5 | Each passed three times |

Two runs of one script failed, so no fleet ran with this commit.

## At 537d1e4e, the last series

This commit also ignores a previous leader's crossing pre-vote. It alternated with 9bf675b9 on an idle machine, five scripts at a time. All 27 of its controls passed.

| Scenario | 9bf675b9 | Candidate |
|---|---|---|
| A zone's loss and return on capped links (DSN-1), s | **11.9; 12.1; 7.1** | 0.14; 0.36; 1.28 |
| The same without a repair (DSN-4), s | **7.9**; 0.39; 0.40 | **10.2**; 0.27; 0.85 |
| Two slow hosts (DSN-2), s | **24.9; 24.3; 23.7** | 0.65; 0.68; 1.77 |
| Failed runs of LIM-4; LIM-8 | 2; 1 | 0; 0 |
| Failed runs of LIM-6, LIM-7, TOP-3, TOP-4 and TOP-5 | 3 each | 0 |

One run of the zone without a repair failed, and was not traced. That is 2 of its 9 runs in these series, and counts as [DSN-1b](bugs/bug-DSN-1b-late-return-on-capped-links.md).
The series was not repeated, and no further change followed. **So neither the million phones nor the whole peak has run with this release.**
