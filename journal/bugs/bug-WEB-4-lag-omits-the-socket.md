# WEB-4: a stopped subscriber has no lag while its messages fit its socket

- **State:** fixed
- **Test:** `TestStoppedSubscriberOfSmallMessagesHasALag` in `internal/gateway`

Found by an independent model tester, who stopped `hivelane sub` at 300 messages/s of 100 B. The page showed 0 ms and nothing pending until the disconnection after 10 s, whose warning named no topic.

**Cause.** The gateway counted a written message as delivered. The SDK reports the rest in its pings, which a stopped process does not send.

**Fix.** Once a client has been silent for 1 s longer than its keepalive, the deliveries since its last input count as its lag (`gateway/native/unconfirmed.go`). The gateway records only the first of them, and those after that time,
so the count is a lower bound. The warning names the subscription with the highest lag.

Within its keepalive, a stopped client sends the same as a running one. The first test had a keepalive of 60 s and waited 7 s, so no fix could pass it. It now has 1 s, and a running client that must show no lag.

**Cost.** One comparison per delivery, and 40 bytes per SDK connection. An SDK phone that has lost its network shows a lag until its keepalive closes it, as an MQTT client at QoS 1 does.
