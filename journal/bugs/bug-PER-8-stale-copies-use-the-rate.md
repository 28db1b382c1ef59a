# PER-8: stale copies use up a token's rate

- **State:** fixed
- **Test:** `TestPublishesFromAStallAreNotChargedToTheToken` in `internal/gateway`
- **Change:** A gateway that resumes from a stall no longer charges a token's rate for publishes that their client has repeated elsewhere. A client with such a token that has stayed sends them once more.

Found by an independent model tester: after a gateway's pause of 3 s, clients at 90% of their rate had about 55 publishes refused on the other gateway.

**Cause.** The gateway charged the publishes in the abandoned sockets. It also doubled the subject's debt: usage from long ago stays unreported up to the bucket's debt, which the other gateway's had just raised.

**Fix** (`native/stale_publish.go`). If the transit age of such a connection rises by 700 ms at once, and not by a wait for admission, everything sent until then gets a transient status and no charge.
Forwarding them without a charge was rejected, since a client could claim any age. `bucket.forgetRefilled` removes the second cause.
