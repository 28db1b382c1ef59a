# K41: phones pause for over 2 s after a zone's loss

- **State:** open
- **Test:** `TestPhonesLoseAZoneBelowTheCapacity` in `internal/testing/sim`
- **Known issue:** After the silent loss of a zone, some publishing phones need over 2 s to reach a live gateway. The pauses of up to 5.5 s on a fleet at its peak were not measured again.

From the project's earlier records. The peak paused for 3.4 and 4.3 s without a fault, and for 5.5 s after a zone's loss ([fleet.md](fleet.md)). Admission and dials have changed since, and no fleet was available.

The test has 300 phones on six hosts in three zones. No delivery took 2 s at the start of the load. After one zone lost its power, the slowest took 2.6 s, from the publish.
That was not traced. A phone notices a silent gateway only after its next request, as in [K43](bug-K43-phone-on-a-delayed-gateway.md). No fix was tried.
