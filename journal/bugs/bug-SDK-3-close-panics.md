# SDK-3: `Close` beside `Flush` panics the application

- **State:** fixed
- **Test:** `TestEveryMethodIsSafeBesideClose` in `client`
- **Change:** Every method of the Go SDK is safe beside `Conn.Close`. Rebuild programs with the new SDK; the servers are not involved, and it costs nothing.

It was found by an independent model tester: four goroutines called `PublishAsync` and `Flush` during a `Close`, and the program ended with
`sync: WaitGroup is reused before previous Wait has returned`.

**Cause.** A `Flush` completes through the event queue. On a closed `Conn` it therefore started a dispatcher, which raised the
`WaitGroup` from zero while `Close` waited for it.

**Fix.** Closing the core queues one final flush behind the last callbacks, and every later `Flush` waits for that one. So no call starts a goroutine on a closed `Conn`.
Counting the goroutines under the mutex was rejected, since a loop of `Flush` calls could then keep `Close` waiting.

**Elsewhere.** The other methods return the core's error before they queue an event. The test calls each of them beside two calls of `Close`.

**Scripts.** `close_during_flush_panics.sh` and its control exit with 0.
