# The speed targets after 9bf675b9

## Method

Each build alternated with 9bf675b9 under one load generator, with new seeds. Every run was correct. The runs used three VMs with 32 cores, one per commit.
In a round of 2 to 3 minutes, the virtual CPUs waited for the hypervisor for up to 29 s with eef5df98, about 1 s with a40bcc12 (42 s in the first round of 9bf675b9), and **21 to 214 s with b2b3d41a**.
The runs of 120 s went in pairs side by side, each on 14 CPUs of its own: two scales of one build, or both builds at 0.0044.
The sections of `bench/figures/measure` repeat them: `gateway_kill`, `phones_per_core`, `short_overload` and `high_load`.

## Results

| Figure | 9bf675b9 | Now | Commit | Target | Estimated limit |
|---|---|---|---|---|---|
| Log entries per reconnect, with about 2 of other work | 13.9, 13.9, 13.9 | 5.6, 5.6, 5.5 | eef5df98 | | |
| Entries; round trips of the reconnect alone, [counted](exit-proof.md) and not timed here | 12; 10 | 3; 3 | | 4; 3: met | 3; 2 |
| A gateway's µs per reconnect | 815, 740, 704 | 633, 648, 676 | eef5df98 | 450: **missed** | 150 |
| Pause of 4,500 phones per surviving core, s: idle | 4.2, 4.3, 3.7 | 3.1, 2.7, 3.8 | eef5df98 | 2.2: **missed** | 1.7 |
| The same with traffic | 7.3, 5.2, 5.7 | 5.8, 4.8, 6.1 | eef5df98 | 2.7: **missed** | 2.1 |
| The services' pause, ms: idle | 240, 121, 185 | 177, 207, 154 | eef5df98 | No longer: met | |
| The same with traffic | 267, 214, 260 | 246, 203, 278 | eef5df98 | No longer: met | |
| Real phones for 120 s at 0.0035 per core, p99 in ms: small topics; surge | 4.2, 3.4, 2.1; 110, 63, 50 | 3.1, 2.5, 2.4; 39, 32, 31 | a40bcc12 | | |
| At 0.004 | 5.6, 3.8, 2.5; 91, 87, 72 | 3.7, 3.5, 3.6; 46, 41, 42 | a40bcc12 | | |
| At 0.0044 | 176, 192, 111; 171, 223, 186 | 43, 25, 13; 61, 92, 64 | b2b3d41a | 5; 50: **missed** | 0.0055 per core |
| The phones' p99 0.7 s after a short overload, ms | 617, 730, 688 | 650, 638, 763 | b2b3d41a | 5: **missed** | |
| The same, one pair | 696 | 2.8 | a40bcc12 | | |
| `backend.toml` at 480,000/s on 6 cores, p99 in ms | 7.3, 3.5, 5.8 | 5.2, 6.4, 5.4 | eef5df98 | No worse: met | |
| | 5.5, 6.8, 5.0 | 4.8, 6.1, 5.6 | b2b3d41a | | |
| At 1,500,000/s on 18 cores | 15, 8.7, 46 | 23, 26, 46 | eef5df98 | No worse: **missed** | |
| | 14, 19, 11 | 20, 25, 79 | b2b3d41a | | |

One more pair of each storm ran with b2b3d41a, at up to 5% of steal time. 9bf675b9 and it had 781 and 835 µs, 4.2 and 4.2 s when idle, and 8.6 and 7.2 s with traffic.
An earlier such set is omitted: it lacked `--server-cores 6`, so a gateway could use more than one core.

## What stands in the way

- **The reconnect.** With traffic, the two surviving gateways used 1.86 to 1.94 of their two cores, so the pause is their CPU time. [A profile](handshakes.md#what-a-reconnect-costs-now) gives about 400 µs of a reconnect to `crypto/tls`.
- **The load per core.** At 0.004, a40bcc12 passed all three runs, and 9bf675b9 none. That gain is the surge's: the small topics of 9bf675b9 also stayed under 5 ms in two of three, so 0.00275 understated it.
  At 0.0044 the median second had 5.3 to 6.3 ms, so the ordinary seconds miss, and not only [the collection](slow-seconds.md#result). That VM was noisy, and 0.0044 has not run for 120 s on a quiet one.
  The median second is slower than with 9bf675b9, which had 4.0 to 5.4 ms there, and 1.9 to 3.4 against 2.8 to 2.9 at 0.004.
- **The short overload.** The delay of b2b3d41a lasted two seconds beyond that of a40bcc12. [Later runs](#a-check-of-the-last-change-to-the-loop) attribute that to the VM: the target holds only on a quiet one.
- **18 cores.** The p99 was higher than that of 9bf675b9 in five pairs of six, and equal in one. The host paused for 7 to 33 ms in every run, which alone excludes 5 ms. The difference was not traced.

`real-phones.toml` at 0.06 on 15 nodes with all roles had failed in its setup, with a timeout of a SUBACK. With a warm-up of 1 s, 9bf675b9 and eef5df98 each completed it in three of three runs, in 20 to 23 s.

## A check of the last change to the loop

be5237e0 had changed the turns of long iterations, and was the suspect for both of the last two misses. So 851631c7 alternated with itself without that commit, on a fourth VM. Every run was correct. 9bf675b9 did not run there.

| Build | Wait for the hypervisor in the round, s | p99 0.7 s after the short overload, ms | p99 at 1,500,000/s on 18 cores, ms |
|---|---|---|---|
| 851631c7 | 15; 0.5; 0.4 | 709; 2.2; 3.5 | 344; 12; 13 |
| Without be5237e0 | 19; 0.6; 268 | 3.6; 3.5; 801 | 12; 11; 6,744, at 46% of steal time |

Both builds meet the short overload's target in each quiet round, and each misses it in a noisy one. There, the overload probably lasts the 2 s that start the pacing; that metric was not recorded.
The quiet rounds on 18 cores are near the 10 to 12 ms from which the target was set. Two of them cannot exclude a loss, so that row stays a miss.

## The release

Two further series alternated with 9bf675b9, each on a VM of its own with one run at a time. 34d9438d has the release's code and a new optimization profile. Every run was correct.

| Figure | 9bf675b9 | b6654131 | 9bf675b9 | 34d9438d |
|---|---|---|---|---|
| Wait for the hypervisor per round, s | 63, 2.6, 11 | 10, 38, 5.5 | 7.1, 2.1, 2.7 | 2.7, 2.6, 2.8 |
| `backend.toml` at 480,000/s on 6 cores, p99 in ms | 6.5, 5.4, 5.1 | 5.1, 4.3, 5.3 | 6.6, 4.0, 4.4 | 5.3, 3.9, 4.3 |
| At 1,500,000/s on 18 cores | 13, 11, 13 | 13, 11, 15 | 15, 10, 10 | 14, 11, 15 |
| Real phones at 0.004 per core: small topics | 7.2, 3.2, 6.4 | 4.3, 5.5, 4.4 | 9.7, 4.0, 4.7 | 4.5, 4.3, 4.1 |
| Surge topics | 94, 91, 90 | 48, 106, 60 | 106, 105, 96 | 53, 49, 49 |
| Their median second's p99 | 2.9, 2.3, 2.8 | 3.6, 3.6, 3.0 | 2.9, 2.4, 2.6 | 3.7, 3.4, 3.3 |
| A gateway's µs per reconnect | 700, 667, 667 | 628, 623, 615 | 675, 662, 653 | 603, 629, 655 |
| The phones' pause, s: idle | 3.0, 3.6, 3.7 | 3.2, 2.7, 2.9 | 3.1, 2.8, 2.7 | 3.3, 3.4, 3.5 |
| The same with traffic | 5.4, 5.1, 5.9 | 4.9, 5.2, 5.5 | 5.5, 5.3, 5.7 | 4.8, 4.8, 5.3 |

`backend.toml` is as fast as before, within its noise. The phones' worst seconds are better, and their ordinary ones about a quarter slower. 0.004 per core passed in two of these six runs, so it is the edge of the capacity.
The idle pause was shorter than the release's in eef5df98's series and b6654131's, and longer in all three runs of the last one. That was not traced, so no gain is claimed for it.
