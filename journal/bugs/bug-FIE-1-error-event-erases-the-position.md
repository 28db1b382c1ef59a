# FIE-1: an `error` event erased an event stream's position

- **State:** fixed
- **Tests:** `TestEventStream` and `TestExampleOfTheManualResumesAfterItsTokenIsRefused` in `internal/gateway/httppublish`
- **Change:** `GET /subscribe` answers an empty `after` with 400.

Found by two independent model testers, by the second as ADO-7. The `error` event had no ID, so a new `EventSource`, and npm's `eventsource` always, reported an empty one. The
manual's procedure passed that as `after`, which meant "from now". Messages were skipped without a gap.

Every `error` event now has the cursor, or before the confirmation the request's own start. An empty `after` is refused, so that a lost position is an error. The manual has the
whole reconnect loop, and a test runs it in a browser.
