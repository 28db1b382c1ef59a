# PHO-6: No Local delivered a client's own will and earlier publishes

- **State:** fixed
- **Test:** `TestNoLocalOmitsTheClientsWill`, `TestNoLocalOmitsPublishesBeforeAResumeAfterAPosition` in `internal/gateway/mqtt`
- **Change:** No Local also omits a client's will, and its publishes before a SUBSCRIBE with `after`. For that, the messages of a client with positions and the will of a persistent MQTT 5 session have the header `$origin`, of up to 27 bytes.

Found by an independent model tester.

**Cause.** Only a connection that already had a No Local subscription marked its publishes, and none marked its will.

**Fix.** A message is also marked if its client can later read from before it: by a position, or for a will by its session.

**Scripts.** `no_local_delivers_own_messages.py` and its control hold.
