# MQTT-4: an abandoned CONNECT took the session from a later connection

- **State:** fixed
- **Test:** `TestLateConnectReplacesNoLaterConnection`, `TestDelayedConnectReplacesAnEarlierConnection` in `internal/gateway/mqtt`
- **Change:** A CONNECT that waited in a paused gateway, in the network or for its shard no longer replaces a later connection, and its publishes are dropped. Before `finalize`, that holds only if the client's close has arrived. A handshake whose order is in doubt is closed without a CONNACK, and the client reconnects.

Found by an independent model tester. A gateway paused for 1 s with a CONNECT and a PUBLISH unread. The client continued elsewhere, and then got
DISCONNECT 0x8E. The topic had `accepted, completed, accepted` at QoS 2.

## Cause

The last claim of the session got the highest counters, and not the last CONNECT. The packet behind the CONNECT paused the reads, which hid the close.

## Fix

`connection_order.go` compares ages before the takeover notice, the will and the claim.

- The kernel gives a connection's age: the time since the server's last handshake segment, plus a round trip (`TCP_INFO`). That includes the accept
  queue, a pause and a late segment. On macOS the age counts from the accept.
- The record has the age of its latest connection at the write. The new `RecordGetWithAge` adds the log time since. It is read only if the stored age
  does not decide.
- A connection that its client has closed gets no tolerance once it is 50 ms old. Refusing every closed one caused [VMQ-2](bug-VMQ-2-closed-connect-dropped.md).
- A record stays for 15 s after its release, also with a shorter session expiry. So a CONNECT must be younger than 12 s.

Start times by the wall clock were rejected: G1 covers clock steps, and gateways may differ by more than the time between two connections.

A CONNECT that a proxy has delayed together with its own dial cannot be told from a new one, and neither can one that its client replaces within 50 ms
if the gateway reads it that soon, or sees no close.

## Results

`stale_connect.py`, `stale_connect_paho.py` and their controls exit with 0.

## Elsewhere

The check precedes the will and a clean start, which the tests cover. Saves of a replaced connection are conditional on the record's version, and pins only
extend a lifetime.
