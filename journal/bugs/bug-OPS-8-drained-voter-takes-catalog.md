# OPS-8: a drained host can still be a necessary catalog voter

- **State:** fixed
- **Test:** `TestVotersConverge` in `internal/catalog/control`; `TestDrainedFounderPassesTheCatalogToTheOnlyOtherBroker` in `internal/catalog`; `TestDrainWaitsForTheCatalogVote` in `cmd/hivelane`
- **Change:** `drain` also moves a broker's catalog vote, even if fewer than three voters remain, and waits for that. This needs no `finalize`.

Found by an independent model tester. With two hosts and one replica, or with five hosts of which one had a full disk, `drain` reported success, the hosts exited at once, and
the catalog had no leader.

The controller changed no voter while fewer than three brokers could vote, `drain` counted only replicas, and a broker without replicas skipped the safe stop.

The controller now takes the vote from a drained broker whenever another can have it. It first removes dead voters if the remaining ones would otherwise lack a running majority.
`drain` waits for the votes, and a drained broker that still has one waits for the catalog's admission after SIGTERM. A stopping or drained leader could also
choose a voter with a failed disk as its successor, and no longer does.

`drained_voter_takes_catalog.py` exits with 0 in both variants, as do their controls.
