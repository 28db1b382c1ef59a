# PHO-1: a large fan-out at QoS 2 exceeded the gateway's memory and closed its clients

- **State:** fixed
- **Test:** `TestQoS2FanOutAboveTheMemoryLimitEvictsNobody`, `TestClosedConnectionFreesItsHeldAndQueuedMessages` in `internal/gateway/mqtt`
- **Change:** MQTT connections share one copy of a message that waits for them, so a large QoS 2 fan-out stays within the gateway's memory. While that memory is short, fewer deliveries share a save.

Found by an independent model tester. One message of 1 MB for 1,500 sessions took a gateway of 512 MiB to 990 MiB. Clients that reconnected at once were closed again, and 77 had the message after 40 s.

**Cause.** Each connection copied the packet until its session was saved, and then copied it to its send queue. Only its own limit of 256 KiB applied, and a closed connection kept the copy until the save.

**Fix.** Payloads of 512 bytes or more have one copy with a reference count, which the gateway's buffers are charged for once (`message_copies.go`). The send queues share it as they do at QoS 1.
While the buffers are seven eighths full, a connection that has 2 KiB waiting for a save adds no more.

**Scripts.** `qos2_fan_out_exceeds_memory.py` gave 42 MiB, no close and all receivers after 2 s. It also holds with a wildcard, with 8,000 clients and 100 kB, and as its control.
