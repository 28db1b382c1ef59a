# HOS9-3c: a gateway of the previous release expires saved messages by one wall clock

- **State:** open
- **Outcome:** not reached
- **Test:** `TestPreviousReleaseDropsNoSavedMessageAfterAStartWithAWrongClock` in `internal/testing/sim`
- **Known issue:** If all nodes stop during an upgrade, a gateway of the previous release can drop a saved message early or deliver it late, by the clock error of the first node to start. The same holds for a message that was published through such a gateway with a wrong clock. Repair the clocks, or finish the upgrade first.

Found by an independent model tester. With the first host an hour ahead, a gateway of 9bf675b9 dropped a message that the upgraded gateways delivered.

That release reads only the epoch, and stamps its own clock. New nodes could reach it only by replacing the epoch, which [costs the running cluster its exact ages](../cluster-time.md#the-correction-of-an-epoch). That was not built. The test computes the age as that release does, from a simulated start.
