# PER-2: a rate limit left PINGREQs unanswered, and the reconnect dropped the backlog

- **State:** fixed
- **Test:** `TestThrottledConnectionGetsPingResponses` in `internal/gateway/mqtt`
- **Change:** An MQTT connection whose publishes wait for a rate limit gets unsolicited PINGRESPs, so that its client does not time out.

Found by an independent model tester. Paho Python sent 300 messages at QoS 0 with a rate of 10, timed out, and 121 arrived, as on 8b2de0e.

**Cause.** The PINGREQ was unread behind the waiting publishes.

**Fix** (`throttle.go`). The gateway answers without reading it, since finding it would mean buffering the whole backlog. It sends none after the client's close.
[PER-2b](bug-PER-2b-hidden-close-behind-a-backlog.md) is what remains.

**Scripts.** `throttled_paho_loses_publishes.py` holds at QoS 0 and 1, and with payloads of 1,000 bytes.
