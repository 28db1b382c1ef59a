# PAU-10: subscribers below a capped relay without a broker pause for over 2 s

- **State:** fixed
- **Test:** `TestPauseBelowACappedRelayThatIsOnlyAGateway` in `internal/testing/sim`
- **Change:** Subscribers leave a capped relay within 2 s, also if its machine has no broker.

Found with four hosts of real processes, `--relay-fan-out 1` and one host's input capped to 2 Mbit/s. Topics paused for 2.6 to 3.0 s in 8 of 8 caps,
and as long at d4d5e483, against 0.7 s without relays. A child left its parent only when their session ended, and a capped link still carries frames.

Now a child leaves a quarantined parent, and a relay that is an outlier closes the feeds of its children on other hosts. The same 8 caps pause for at most 0.85 s.
The longest simulated pauses of 20 seeds, with 4.8 Mbit/s through a cap of 1 Mbit/s:

| Relay | Capped | Before | After |
|---|---|---|---|
| With a broker | Output | 5.3 s | 0.05 s |
| With a broker | Input | 0.5 s | 0.15 s |
| Only a gateway | Output | 7.3 s | 4.1 s |
| Only a gateway | Input | 5.1 s | 2.5 s |

Only hosts with brokers are quarantined. Any other relay had to find itself an outlier first, and with a capped output its closures waited behind its backlog.

**Fix.** A child also leaves a relay whose round trip has exceeded the limit for a slow host for 600 ms (`link.assessRelay`). That limit follows the child's round trips to the brokers, so a congested network does not send every child to the broker.
No pause exceeded 2 s in 200 seeds for each direction. This part did not run on real processes.
