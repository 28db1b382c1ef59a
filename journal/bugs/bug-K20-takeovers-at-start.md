# K20: `hivelane_trunk_takeovers_total` counts 2 to 8 at a start without a fault

- **State:** fixed
- **Test:** `TestStartWithoutAFaultTakesNoTrunkOver` in `internal/peer/trunk`
- **Change:** `hivelane_trunk_takeovers_total` stays 0 at a start without a fault.

From the project's earlier records. The test reproduced it in five of eight fleets.

Two nodes of a host that dial each other at the same time have two rings for a moment, and close one. Its end looked like the death of a trunk's owner. The dial that follows is harmless and stays,
but the end of a ring within its first 300 ms no longer counts as a takeover.
