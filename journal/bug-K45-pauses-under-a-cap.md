# K45: topics pause for a minute under a lasting cap with a restart

- **State:** open
- **Test:** `TestRestartedHostCatchesUpUnderALastingCap` in `internal/testing/sim`
- **Known issue:** If a host restarts while the whole network carries only a small part of the load, single topics can pause for a minute or longer. A silent failure then takes about 4 s to detect.

From the project's earlier records. An independent model tester measured 11.7 s on real processes. The case is that of [K28](bug-K28-no-catch-up-under-a-cap.md): the longest pause was 23 s with a quarter of the needed capacity, and 98 s with an eighth.

Refusals are right above the capacity, but not that some topics get nothing for so long. Shards with a backlogged member answer "busy" so that the repair can finish.
[Without that](congestion.md#a-restarted-host-under-a-lasting-cap), the host fell further behind. No further fix was tried in this round.
