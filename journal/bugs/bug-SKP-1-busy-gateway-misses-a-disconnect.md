# SKP-1: a busy gateway missed the DISCONNECT behind a waiting packet, and published the will

- **State:** fixed
- **Test:** `TestCloseFindsADisconnectThatTheDriverHasNotOffered` in `internal/gateway/mqtt`

Found by a model tester on real processes. Two of five brokers were paused. Each of 300 clients sent QoS 2 publishes that
had to wait, most then sent a DISCONNECT, and all connected to another gateway. Up to three such clusters shared three CPUs.
In 9 of 10 runs, 1 to 12 clients had their will published after a normal DISCONNECT, which had been in the socket for up
to 4 s. Those whose DISCONNECT had an expiry of 0 also kept their session.

**Cause.** A close by the gateway resumes the reads to find such a DISCONNECT, and took 5 ms without input for its end.
A trace showed that timer firing while the input was still unread, because the loop had not yet reached the socket.

**Fix** (`finishSkipping`). After the timeout, the decoder reads the rest of the input itself, up to 1 MiB. That is a
step of the server's tasks. As a search, in the class of catch-ups, it could delay the release that a takeover awaits.
Nine runs then had no such will.

**Cost.** One more task for each such close.
