# VUP-3: short pauses of the upgraded host left old brokers leading for 30 s

- **State:** fixed
- **Test:** `TestOnlyASlowMemberDelaysItsTakeoversFurther` in `internal/broker/replica`
- **Change:** None: no release had this bug.

Found by an independent model tester, against the fix of [UPG-1](bug-UPG-1-divergence-in-a-mixed-cluster.md).

Each loss of a leadership doubled the delay before the next takeover, and nothing lowered it. After six pauses of 0.6 s, replicas diverged again.

The delay now grows only while the broker's own links are slow. Old brokers led for 1.2 to 1.5 s after the last three of those pauses, and `takeover_backoff.py` and its control exit with 0.
