# UNL-13: a short outage of one service made dead letters

- **State:** fixed
- **Test:** `TestShortOutageOfOneServiceMakesNoDeadLetter` in `internal/testing/sim`

An independent model reviewer stopped a service that five trips needed for 5 s, while other trips succeeded. All five were dead letters after 1.5 s.

**Cause.** Five attempts with the backoff take 1.5 s.

**Fix.** With five or more attempts, a message must also have failed for 20 s; see [retries](../retries.md).

**Cost.** An invalid message blocks its own topic for 20 s instead of 1.5 s, and has about nine attempts. A longer outage still makes dead letters, as [K6](bug-K6-valid-dead-letter.md) shows that some must.
