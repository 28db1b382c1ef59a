# PER-2: a rate limit left PINGREQs unanswered, and the reconnect dropped the backlog

- **State:** fixed
- **Test:** `TestThrottledConnectionGetsOneResponsePerPing` in `internal/gateway/mqtt`, `TestReadAheadKeepsTheBytesAndTheCloseForTheResume` in `internal/driver/eventloop`
- **Change:** A gateway answers an MQTT PINGREQ behind up to 1 MiB of publishes that wait for a rate limit, so that its client does not time out. It buffers them while it has spare memory.

Found by an independent model tester. Paho Python sent 300 messages at QoS 0 with a rate of 10, timed out, and 121 arrived, as on 8b2de0e.

**Cause.** The PINGREQ was unread behind the waiting publishes.

**Tried and undone.** Unsolicited PINGRESPs reset clients that had closed or never read ([ZMQ-1](bug-ZMQ-1-ping-resets-a-closed-publisher.md), [ZMQ-2](bug-ZMQ-2-unread-ping-resets-a-publisher.md)).

**Fix** (`throttle.go`). A lasting backlog is read ahead and searched every few seconds. [PER-2b](bug-PER-2b-ping-behind-a-large-backlog.md) is what remains.

**Scripts.** `throttled_paho_loses_publishes.py` holds at QoS 0 and 1, and with payloads of 1,000 bytes.
