# ARC7-4: SIGTERM during the start after a shutdown turned it into a loss

- **State:** fixed
- **Test:** `TestShardsAreNotRecreatedOnAMajorityOfStoppingBrokers` in `internal/catalog/control`, and `TestStopCheckIncludesAChangeThatIsBeingCommitted` in `internal/catalog`
- **Change:** A new generation needs a majority of founders that are not stopping, and a broker's exit is ordered after the catalog's pending change.

Found by an independent model tester, in 2 of about 115 starts. Two brokers exited a few milliseconds before the catalog made them founders. All shards were then re-created with `lost`.

**Cause.** A claim to stop kept new members away from a broker, but not new generations. After its drain, a broker without replicas exited by its own count, which lacks a change that is being committed. So did the catalog's answer.

**Fix.** The first part of ARC7-3's fix makes a loading host take a turn. In addition, a stopping broker does not count toward the founders' majority. The catalog answers a stop query only after the change that it has already planned. A drained broker always asks, and goes by its own count only if the catalog does not answer.

**Cost.** A stop query waits for at most the commits ahead of it. A broker without replicas that reaches no catalog waits for one more failed query before it exits.

`stops_during_load_lose_shards.py` (12 starts) and its control (3) exit with 0. The script seldom shows the race, so the two tests are the evidence.
