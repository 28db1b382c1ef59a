# K45: topics pause for a minute under a lasting cap

- **State:** open
- **Outcome:** tried and failed
- **Test:** `TestRestartedHostCatchesUpUnderALastingCap` in `internal/testing/sim`
- **Known issue:** While the whole network carries only a small part of the load, single topics can pause for a minute or longer. A restarted host needs over 90 s to catch up in 2% of simulated runs. A silent failure then takes about 4 s to detect. At 8 Mbit/s the catalog once had no leader, which was not measured again and has no test.

From the project's earlier records. An independent model tester measured 11.7 s on real processes. The case is that of [K28](bug-K28-no-catch-up-under-a-cap.md), with an eighth of the needed capacity.

| Longest pause | With a restart | Without |
|---|---|---|
| Before K28's fix | 100 s | 97 s |
| After it | 45 to 89 s in 20 seeds | 52 to 85 s in 5 seeds |

In seeds 31 to 130, the test's limit of 90 s for the pause or the repair was exceeded 11 times, and 8 times before [WPA-1](bug-WPA-1-constant-delay-collapses-admission.md)'s fix. Two of each were incomplete repairs.

So the cap causes the pause, and the restart does not. Refusals are right above the capacity, but not that some topics get nothing for so long.
After that fix, about one publish in fifteen is acknowledged without the restart. Admission divides those among clients, and nothing divides them among a client's topics.

**Failed attempt.** A fixed window of 16 in every congestion left pauses of 50 to 95 s.
