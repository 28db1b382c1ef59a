# SIM-EXP: a repeated QoS 2 publish expired a second early

- **State:** fixed
- **Test:** `TestRepeatedQoS2PublishKeepsItsExpiry` in `internal/gateway/mqtt`

Seed 381 of `TestMQTTSeeds` found it once takeovers had become faster. A message with an expiry of 1 s was dropped 0.77 s after its first attempt, which a killed gateway had not stored.

**Cause.** The retry age of an earlier connection's publish is an upper bound, with a margin of 1 s. The producer also took it for the message's age.

**Fix.** The gateway removes the margin from the age of the expiry. It has no cost.
