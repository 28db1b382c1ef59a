# RSM-2: the return of an unavailable shard's brokers closed a healthy gateway's connections

- **State:** fixed
- **Test:** `TestReturnOfAnUnavailableShardIsolatesNoNode` in `internal/testing/sim`
- **Change:** A gateway no longer closes its MQTT connections and publishes their wills because another node has linked first to a returning broker. One that really cannot reach that broker moves its clients 2 s later.

Found while tracing a lead of an independent model tester. Two of five hosts were restarted, and a surviving gateway closed up to 580 MQTT connections, in 3 of 7 runs.

**Cause.** A gateway is isolated if it reaches no replica of a shard while another node hears more brokers. That also holds from the first node's new session until its own, which took 8 to 38 ms.

**Fix.** A gateway that has heard as many brokers as every other node since its last lost session has 2 s to dial the new ones.

**Scripts.** `unproven_connects.py`, with clients that repeat a CONNECT that got no answer, had no change of health in 8 runs.
