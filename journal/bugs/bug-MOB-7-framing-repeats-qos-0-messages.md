# MOB-7: The overhead of TLS and WebSocket repeats QoS 0 messages

- **State:** fixed
- **Test:** `TestUnacknowledgedBytesExcludeTheFraming` in `internal/driver/eventloop`

An independent model tester found it. After a network failure, a TLS phone got 6 of 10 received messages again.

The socket's count of unacknowledged bytes included the record headers, and was subtracted from a count of MQTT bytes. The
codec now keeps the two sizes of each record that may be unacknowledged, and converts the count.

Cost: 128 bytes per TLS or WebSocket connection, and a system call per 32 writes.
