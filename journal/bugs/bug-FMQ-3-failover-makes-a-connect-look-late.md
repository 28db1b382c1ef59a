# FMQ-3: a failover made a client ID's newest CONNECT look late

- **State:** fixed
- **Test:** `TestReconnectInAFailoverIsNotTakenForALateConnect` in `internal/gateway/mqtt`
- **Change:** None: no release had this bug.

Found by an independent model tester, as a regression of the ordering of CONNECTs. A client that reconnected within 0.3 s while one broker paused was closed without a CONNACK, and `mosquitto_pub` exited with 7.

**Cause.** The previous connection's age was taken from its record's age. That is log time, and omits both the failover and the wait of the write.

**Fix** (`connection_order.go`). The record also has the connection's start on the monotonic clock of one of its shard's followers, which the next gateway bounds from that broker's heartbeats. No wall clock is involved.
Without a link to that broker, the record's age still decides.

**Cost.** 16 bytes in each session record of the unreleased format.
