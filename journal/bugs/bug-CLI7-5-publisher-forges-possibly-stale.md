# CLI7-5: a publisher could forge `possibly_stale`

- **State:** fixed
- **Test:** `TestPublisherCannotForgeThePossiblyStaleMark` in `internal/gateway/mqtt`

An independent model tester published with the user property `possibly_stale=true`, and MQTT subscribers got that mark without any loss.

**Cause.** The name was in no list of the gateway's own properties. **Fix.** No MQTT subscriber gets a publisher's property of that name. It has no cost.
