# STR-4: a publisher chooses the fencing token that an MQTT member sees

- **State:** fixed
- **Test:** `TestPublisherCannotSetAMembersProperties` in `internal/gateway/mqtt`
- **Change:** An MQTT member with `positions` gets only the gateway's `fencing_token`, `attempt` and `shard`; a publisher's headers with those names are left out. It needs no `finalize`.

Found by an independent model tester. The publisher's `fencing_token` followed the gateway's, and a worker that reads the properties into a dictionary kept the last.

**Cause.** The conversion of headers left out only `position` and `publisher`.

**Fix.** It takes the list of all names that the server sets on that delivery. Other subscriptions still get the three names as ordinary user properties.

**Elsewhere.** The SDK and `sub --json` have these values in fields apart from the headers.

**Scripts.** `forged_fencing_token.py` and its control hold.
