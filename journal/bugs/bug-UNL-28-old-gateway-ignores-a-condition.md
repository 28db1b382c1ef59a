# UNL-28: a gateway of d4d5e483 ignores an MQTT or HTTP condition, and acknowledges the publish

- **State:** fixed
- **Test:** `TestCheckConfigRefusesADataDirectoryThatThisReleaseCannotStartFrom` in `cmd/hivelane`

An independent model reviewer found it among the caveats of the manual. It could show only during the upgrade from d4d5e483, whose gateways do not know the condition's header.

**Fix.** This release refuses a cluster that is not finalized at peer protocol 6, so each of its gateways checks conditions. The test shows that refusal.
