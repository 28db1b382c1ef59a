# API-7: A page of a history transfers far more than its limit

- **State:** fixed
- **Test:** `TestSubscriptionEndsAtItsMessageLimit` in `internal/gateway`

An independent model tester found it. Eight pages of 20 messages took 5.3 MB and 21 s at 2 Mbit/s.

A history was an ordinary subscription, so the gateway sent until the Unsubscribe arrived. The send window alone left 3.0 MB.
A Subscribe now has an optional number of messages, which 9bf675b9 ignores. The same pages take 36 kB and 0.5 s.
