# YMQ-7: a subject's throttled MQTT connections starve its SDK publishes

- **State:** open
- **Test:** `TestWaitingConnectionsDoNotStarveTheSubjectsNativePublishes` in `internal/gateway/mqtt`
- **Known issue:** While a subject's MQTT connections wait for its token's rate, nearly all of its SDK and HTTP publishes are refused for that rate. Give services their own subjects.

Named as a lead by an independent model tester: 0 and 2 of 60 SDK publishes were acknowledged, as on 8b2de0e. The refusals are true, since the subject is above its rate.

**Cause.** A waiting connection takes each free token at once, and may add a debt that grows with its wait. A refused one can add none.

**Tried and undone.** The same lead for a refused connection let 10 and 13 of 60 pass. But SDK connections then starved new connections in the same way, without any MQTT ([ZGR-2](bug-ZGR-2-refused-connections-starve-new-ones.md)).
