# WEB-4: a stopped subscriber has no lag while its messages fit its socket

- **State:** open
- **Test:** `TestStoppedSubscriberOfSmallMessagesHasALag` in `internal/gateway`
- **Known issue:** An SDK subscriber whose process is stopped shows no lag until its socket is full or its keepalive closes it. The warning about that close names no topic.

Found by an independent model tester, who stopped `hivelane sub` at 300 messages/s of 100 B. The page showed 0 ms and nothing pending until the disconnection after 10 s, whose warning named no topic.

**Cause.** The gateway counts a written message as delivered. The SDK reports the rest in its pings, which a stopped process does not send.

**Untried.** The gateway could count the deliveries since the last ping once the next is overdue.
