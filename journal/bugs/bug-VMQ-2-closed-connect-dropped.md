# VMQ-2: a client that closed before its CONNACK lost its publishes

- **State:** fixed
- **Test:** `TestClientThatClosesBeforeItsConnackPublishes` in `internal/gateway/mqtt`
- **Change:** A client that connects, publishes and closes without reading the CONNACK has its publishes stored, as in the previous release. No release had this bug.

Found by an independent model tester, in the first fix of [MQTT-4](bug-MQTT-4-late-connect.md): 0 to 25 of 30 publishes were stored after a gateway's death, and 1 to 9 in a loop without a fault.

That fix let no closed connection replace a record's owner, even one that was older or dead. Now only the ages decide. The rule was meant for a proxy that hides a delay, which
is no longer covered.

`unread_connack_publish.py` exits with 0 after a crash, with its control, and in three bursts. `stale_connect.py` and `stale_connect_paho.py` still exit with 0.

## Cost

Such connections are ordered only as far as their ages tell. Those within 50 ms of each other can be stored in either order, which two of three later bursts showed. If the gateway needs more
than 50 ms, a closed one that is not clearly the later is dropped, without an acknowledgment. The tester once got 15 of 30 messages, with the latest, on busy CPUs; that run was not traced.
