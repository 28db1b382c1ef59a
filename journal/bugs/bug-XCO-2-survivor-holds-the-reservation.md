# XCO-2: a survivor that waited to stop kept the other hosts from stopping

- **State:** fixed
- **Test:** `TestBrokerAddsTheArchivesToAVerdictOfThePreviousRelease` in `internal/catalog`
- **Change:** None: no release had this bug.

Found by an independent model tester, against the fix of [COP-6](bug-COP-6-previous-release-admits-a-survivor.md).

The survivor checked its archives after a leader of the previous release had reserved the stop, and each retry renewed that reservation. It now checks them first.

`survivor_holds_reservation.py` and its control exit with 0.
