# HTP-1: a repeated conditional publish got an unmarked 412 after a loss

- **State:** fixed
- **Test:** `TestUnknownKeyIsReportedAsPossiblyLostAfterARecreation` in `internal/gateway/httppublish`
- **Symptom:** A conditional HTTP publish was delivered just before a kill of all hosts, which lost it and its key. Its repetition with that key got 412 without `Hivelane-Deduplication: incomplete`, so the writer took it for never delivered.

The [record](../release-record.md) at f = 2 found it once, at 00c565d1.

**Cause.** The shard marked a result only if its position was of the current generation. That exempts an acknowledgment that a survivor has on record. But a conflict has the position of the retained message, which was of the earlier generation, and may also be absent.

**Fix.** Every conflict with a key is marked for 2 minutes after a loss. That includes one that a survivor has on record, since the record does not keep its generation. The mark is added after `Apply`, so it needs no version.

By the code, the SDK's repetition has its age and ends as unknown, and an MQTT repetition has the DUP flag and gets 0x80.
