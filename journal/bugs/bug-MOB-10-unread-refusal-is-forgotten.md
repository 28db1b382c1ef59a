# MOB-10: An unread refusal is forgotten

- **State:** fixed
- **Test:** `TestUnreadRefusalOutlastsLaterPublishes` in `internal/gateway/mqtt`

An independent model tester found it. A phone read no answer for 33 s, reconnected and repeated its publishes. The refused
one was then stored after its successor.

A session took 30 s as proof that its client had read a refusal. It now also needs 1,024 later publishes, the Receive
Maximum, unless the packet identifier is reused first.

Cost: a slow publisher's refusal stays in its session's record for longer.
