# PHO-11: a will waits for its client's rate limit

- **State:** no bug
- **Test:** `TestWillFollowsThePublishesThatARateLimitDelays` in `internal/gateway/mqtt`

An independent model tester saw a will 29 s after the close. The client had used 30 s of its byte rate, and sent one more publish before it closed.

The end of the connection follows that publish in the stream. An excess rate only slows publishes, and a will follows its client's last message. An earlier will would have to drop
the publish or exempt it from the limit, and could precede an unread DISCONNECT. docs/mqtt.md now states this order.
