# K49: a capped broker on a saturated machine pauses for over 2 s

- **State:** open
- **Test:** `TestCappedBrokerOnABusyMachine` in `internal/testing/sim`
- **Known issue:** If all nodes are short of CPU time, one broker with a capped link can pause delivery for several seconds.

From the project's earlier records. Each recorded seed of `hivelane verify` ran once for 2 minutes, on four CPUs that other work also used. No run lost, repeated or reordered a message.

| Seed | Longest pause |
|---|---|
| 811060423, with `--hosts 3 --cores 2 --rate 500` | 1.48 s |
| 702, without delays and caps | 1.27 s |
| 1969952071 | **2.84 s**, while a broker's input was capped to 4 Mbit/s |

That run was not traced. The test builds the same conditions, with all nodes paused for 50 to 250 ms after each 100 ms, and paused for up to 7.1 s in six seeds.
The likely cause is that a host is slow only above three times the others' round trips, which the pauses raise. No fix was tried.
