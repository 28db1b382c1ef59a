# K35: a host that is slow when the load starts passes for an overload

- **State:** fixed
- **Test:** `TestOneHostIsSlowWhenTheLoadStarts` and `TestOneOfFourHostsIsSlowWhenTheLoadStarts` in `internal/testing/sim`
- **Change:** One starved host is no overload. The rest of the recorded pause was an error of the simulator, which now reads the clock as the event loop does.

From the project's earlier records. The test reproduces it with twelve hosts, of which one needs six times as long per byte. With that host stopped, the others carry the same load within the limit.

**Cause.** The goodput rises while a host is slow, which `link/overload.go` took for an overload. That suspends the quarantine, and admission then limits all gateways to the pace of the slow host.

**Fix.** Among eight or more hosts, it is no overload while exactly one has queued recently or is in quarantine. In ten seeds, the longest delivery fell from 6.9-8.7 s to 1.5-2.8 s, and six still exceeded 2 s.
In the longest, the quarantine came after 0.7 s. But one iteration of the slow host's loop took up to a second, so its clients got the request to move only after 2.5 s.

The simulator exaggerated that. The real loop reads the clock again after its reads, and so notices a long iteration within it; the simulator noticed it one iteration later.
With that reading added, the longest delivery in 24 seeds took 0.7 to 1.3 s among twelve hosts, and 1.2 to 1.7 s among four. Both tests now assert 2 s.

On real processes, one of four hosts of one core had a tenth of that core from up to a second before `verify` began at 30,000 or 60,000 publishes/s. The longest pause was 0.1 to 1.4 s in five runs that stopped the process for 90 ms
of every 100, and 0.2 to 1.5 s in five with nine busy loops on its core. The fleet that paused for 3.9 s on an earlier build was not run again.

Nine true overloads of nine hosts, with one of them up to twice as slow, had no quarantine and no unknown outcome, with or without the change. Eight were identical, and one had 3% less goodput.

**Cost.** The rule has no hysteresis. An independent model tester overloaded nine hosts of real processes, one with 73% of the bandwidth of the others (WPA-2). Each node changed its congestion state 13 to 18 times instead of twice,
the goodput was about 8% lower than on 8b2de0e, and a gateway became degraded in two of three runs. No promise was broken, and no test covers this. With half of the bandwidth, the goodput doubled.

**Smaller clusters.** There a [mistaken quarantine](../slow-host-pauses.md#what-was-merged-and-what-could-not-be-removed) costs much of the capacity, so the one slow host must also report that it is starved.

| Longest delivery in a run | Before, five seeds | After, ten seeds |
|---|---|---|
| Four hosts | 4.4 to 5.6 s | 1.4 to 2.1 s |
| Six hosts | 5.3 to 6.1 s | Up to 2.4 s |

In 45 true overloads of three to six hosts, with one of them up to twice as slow, this cost up to 6% of the goodput. Two had a quarantine, and none an unknown outcome.

**Review of the changed tests,** by a model that had not written them: stricter than before. They require 2 s instead of tolerating 3 and 4 s, with the same load and seed. The simulator now reads its clock where `Loop.runIteration` does.
The correction does not hide the bug: with the rule for one slow host disabled, the two tests fail with deliveries of 4.9 and 8.5 s.
