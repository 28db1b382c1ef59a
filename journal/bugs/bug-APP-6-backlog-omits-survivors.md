# APP-6: after a re-creation, `groups` omits the pending messages and dead letters that survived

- **State:** fixed
- **Test:** `TestSurvivingMessagesReachNewReadersAndKeepTheirBrokerRunning` in `internal/node`
- **Change:** After a loss beyond f, the pending count, lag and dead letters in `hivelane groups` include the surviving messages. It needs no `finalize`.

It was found by an independent model tester, as part of APP-6 and APP-7: groups with 200 pending messages or 3 dead letters showed 0. The rest of those finds, about `seek` and `redeliver`, and APP-8 are [OPS-7b](bug-OPS-7b-new-readers-skip-archives.md).

**Cause.** Only the leaders of the current generation measured the backlogs.

**Fix.** The first reachable survivor of each archive measures it too, with the cursors of its own replica of the current generation. Survivors become founders of that generation; one that has since lost its replica adds nothing.

**Scripts.** `seek_back_skips_surviving_backlog.py` and `redeliver_omits_surviving_dead_letters.py` exit with 0, and list 200 and 3. `earliest_omits_surviving_messages.py` exits with 0.
