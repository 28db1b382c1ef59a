# LEAD-5: a gateway's death just after a dead letter repeats the messages behind it

- **State:** fixed
- **Test:** `TestSuccessBehindADeadLetterIsNotRepeatedAfterAGatewaysDeath` in `internal/gateway/group`

An independent model tester killed the gateway of a `sub --group` member just after dead letters. One to five handled messages came again.

**Cause.** Only the gateway knew that the cursor had passed the dead letter. The next owner delivered that message again, which voids the late acknowledgments of the topic's later messages.

**Fix.** The topic's next delivery waits until the progress is stored. The tester's patch did that only while the topic had a queued message, since an empty strand was removed at once. It now stays until then.

**Cost.** One round trip to the home per dead letter, for that topic. MQTT members report nothing late, and do not wait.

The lead's other two observations, second attempts in an overload and a checkpoint beyond f, were not traced.
