# ADM-13: `recover --catalog` fails on an outdated route or after a pause

- **State:** fixed
- **Test:** `TestRebuildFindsABrokerBehindALoopOfRelays` and `TestRebuildSurvivesOrExplainsALostConnection` in `internal/catalog`
- **Change:** A rebuild searches a route to each broker that has not answered, and asks it again. After a lost connection, a dry run is repeated, and a real one says that its outcome is unknown.

The lead was one failure with a reset connection on a starved machine. That exact error was not reproduced. By reading, a broker sends the request to its own peer port, which closes a connection after 3 s without its preamble
or 5 s without its request. A pause in between leaves the bytes unread, so the close is a reset, and nothing has run.

Starving the command showed two related failures:

- With the only surviving broker stopped for 5.2 s of every 5.5, 10 of 476 dry runs failed. In one, the dial of its own port timed out. In nine, its inspection of itself did, and it advised naming itself as lost. With the fix, none of 338 failed.
- In 1 of 30 starved runs of `TestRolledBackCatalogIsReportedAndRebuiltFromTheSurvivor`, two brokers chose each other as the relay to the third just as a partition ended. The loop is refused at once and the next search
  repairs it, but the rebuild had taken that one refusal for the broker's absence.

No failure changed the catalog. A real rebuild is still not repeated automatically, since a request with an effect is never sent twice.
