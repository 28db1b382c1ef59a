# COG-5: a slow call blocked another topic's retry, or all of the member's topics

- **State:** fixed
- **Test:** `TestLastAttemptOfABatchHandlerStopsNoTopicBehindASlowCall` in `internal/testing/sim`

An independent model tester ran one call of 15 s. Another topic's third attempt waited 14.4 s for it (`TestThirdAttemptsUseAllCallsBesideASlowOne`). With batches, a message at its last attempt stopped all topics for 11.2 s.

**Cause.** Retries waited for pending deliveries in order to get evidence, and the last attempt waited for an idle member while nothing else was sent. Both are needed only for crashes.

**Fix.** A reported failure needs neither; see [retries](../retries.md). The waits were 0.2 s and 0.09 s afterwards. The exclusive attempt after four crashes stops other deliveries only behind calls that are younger than 1 s, or after it has waited for two minutes (`TestExclusiveAttemptBehindASlowCallStopsNoOtherTopic`).
