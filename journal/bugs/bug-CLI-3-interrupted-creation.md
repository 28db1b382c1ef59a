# CLI-3: after an interrupted MQTT creation, a group skips everything up to the next join

- **State:** fixed
- **Test:** `TestCreationIsStoredWholeOrNotAtAll` in `internal/gateway/group`. The test for peer protocol 5 was deleted with that mechanism.
- **Change:** An SDK or `sub` member that finds a group whose creation was interrupted starts with the oldest stored messages, as in a new group. It needs no `finalize`.

Found by an independent model tester. An MQTT client disconnected before its SUBACK. A later `sub --group` got none of 400 messages, and no notice.

**Cause.** The uninitialized membership record kept the first member's choice to start at the end, which the next member applied at its own join.

**Fix.** A member that starts at the oldest message clears that choice in a record that is not initialized. Its creation moves back the lease records that no member has acquired.
A start never moves forward, so an MQTT member that follows an interrupted creation can get older messages, but skips none. The test also kills the gateway during the creation.

**Scripts.** `aborted_share_skips_backlog.py` and its control hold, with all 400 messages.
