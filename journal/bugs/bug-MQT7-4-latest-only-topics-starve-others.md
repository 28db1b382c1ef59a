# MQT7-4: latest-only topics stopped a connection's ordinary subscription on a slow link

- **State:** fixed
- **Test:** `TestLatestOnlyTopicsStarveNoOrdinaryTopic` in `internal/gateway/mqtt`

An independent model tester found this regression of the [send window](../send-window.md). At 64 kbit/s, an SDK client with 100 latest-only topics got no offer in 35 s.

**Cause.** The room that a drain reserved for the ordinary topics was open to all subscriptions, and the latest-only ones took it before egress had resumed.

**Fix.** Only the ordinary topics can use their share (`native/topic_share.go`). A full window also admits nothing else until it resumes the blocked subscriptions in their order.
The same run gets 66 offers with a longest pause of 3.3 s. 9bf675b9 got 63, with 3.9 s.

**Cost.** An SDK connection that has both kinds of subscription can queue a quarter more than its window, as before.
