# UNL-16: a QoS 2 publish was stored twice behind a slow link

- **State:** fixed
- **Test:** `TestQoS2PublishWhoseRetryMeetsAQuotaIsStoredOnce` in `internal/gateway/mqtt`

An independent model reviewer delayed a first attempt on a link while its retry met the topic's quota. The quota was freed, and both that attempt and the client's repetition were stored.

**Cause.** The refusal of the retry counted as proof that no attempt would be stored, so the repetition got a new counter.

**Fix.** The session keeps the receipt and asks for a fence. The receipt goes only when a repetition is refused after its lookup, which has fenced the first connection. Keeping it always, as first proposed, would close each later connection for as long as the quota is full.

**Cost.** One more reconnect before such a publish gets its refusal.
