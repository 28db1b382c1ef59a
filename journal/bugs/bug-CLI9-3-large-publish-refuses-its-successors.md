# CLI9-3: on a slow link, one large publish gets the rest of a burst refused

- **State:** fixed
- **Test:** `TestUnsentPublishWaitsForTheAnswerToALargeOne` in `internal/sdk/producer`

An independent model tester found it, and 9bf675b9 has it too. At 256 kbit/s, `hivelane pub` refused the 667 lines after one of 200 KB.

[API-5](bug-API-5-slow-link-refuses-a-bulk-producer.md)'s fix restarts the timeout at each acknowledgment, but an unsent publish was refused after half of it.
The large attempt filled the window for longer than that, while it was still within its own timeout.
An unsent publish now waits for its whole timeout while an attempt of 15 KiB or more is unanswered and its own topic has not failed. It is still never sent in the second half, unless an acknowledgment has restarted it.
Waiting behind any unanswered attempt was tried first. That also delayed the refusals of an overload, which `TestUnsentPublishIsRefusedAtHalfOfItsTimeout` excludes.

Cost: if a connected gateway answers nothing, such a publish is refused after the whole timeout instead of half.

**MQT9-6.** The next tester broke that with two large lines in a row, of 6 s each. The window admitted both, and only an unsent publish's timeout restarted, so those in the socket ended as unknown.
A first attempt's timeout now restarts too, until it or a later attempt is answered, and for at most the 2 minutes in which it may be repeated (`TestPublishesInTheSocketWaitForThoseAheadOfThem`).
An answer to a later attempt ends that, so other topics prolong no publish of a failed shard (`TestLaterAcknowledgmentsDoNotProlongAnUnansweredPublish`).
