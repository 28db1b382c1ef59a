# RSM-3: a pipelined UNSUBSCRIBE and SUBSCRIBE delivered a live message twice

- **State:** fixed
- **Test:** `TestPipelinedUnsubscribeAndSubscribeRepeatNoLiveMessage` in `internal/gateway/mqtt`
- **Change:** An MQTT client that sends an UNSUBSCRIBE and a SUBSCRIBE of one topic together no longer gets a live message from both subscriptions.

A lead of an independent model tester, reproduced in the simulator.

**Cause.** A batch reads its topics' heads before it applies any entry. The old subscription delivered meanwhile, and the new one started at that earlier head.

**Fix.** The new subscription starts no earlier than the cursor of the one that its batch has removed.
