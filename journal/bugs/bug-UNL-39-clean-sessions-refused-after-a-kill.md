# UNL-39: after a kill, clean sessions with wide filters could not subscribe again

- **State:** fixed
- **Test:** `TestLostGatewaysSubscriptionsAreAdmittedAboveTheLimit` in `internal/gateway/filterfeed`

An independent model tester killed one of two gateways with 2,200 such sessions each. Only 1,192 were admitted by the other.

**Cause.** The limit spares a resume, but a clean session's SUBSCRIBE looks new.

**Fix.** A broker announces for 5 minutes that it has lost a gateway. The others then admit twice their limit. Reserving a part of the limit instead, as the report proposed, would have halved it on two gateways.

**Cost.** New subscriptions can use that room too, and a gateway can then stay above its limit, as it can after resumes.

The first fix left out a drain, whose clients move before the gateway's links end. The gateway now announces it to the brokers with a frame of version 7 (`TestDrainIsAnnouncedToTheBrokers`, `TestBrokerAnnouncesADrainingGatewayAsLost`).
