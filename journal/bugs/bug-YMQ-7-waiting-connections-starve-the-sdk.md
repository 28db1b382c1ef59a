# YMQ-7: a subject's throttled MQTT connections starved its SDK publishes

- **State:** fixed
- **Test:** `TestWaitingConnectionsDoNotStarveTheSubjectsNativePublishes` in `internal/gateway/mqtt`
- **Change:** At a token's rate, the subject's SDK and HTTP publishes on a gateway together get about the share of one waiting MQTT connection.

Named as a lead by an independent model tester: 0 and 2 of 60 SDK publishes were acknowledged, as on 8b2de0e. The refusals were true, since the subject was above its rate.

**Cause.** A waiting connection takes each free token at once, and may add a debt that grows with its wait. A refused one could add none.

**Tried and undone.** That debt for each refused connection let SDK connections starve new connections, without any MQTT ([ZGR-2](bug-ZGR-2-refused-connections-starve-new-ones.md)).

**Fix.** The wait starts at the subject's first refusal on the gateway, and ends with the next publish of any connection that does not wait, so a new connection has it too.
On processes, beside 20 MQTT uploaders at a rate of 20, 6 and 13 of 60 HTTP requests passed on their gateway and on another, against 0 and 2. Beside 20 SDK connections, the counts and the total rate were as before.
