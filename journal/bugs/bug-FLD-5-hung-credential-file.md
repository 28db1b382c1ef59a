# FLD-5: a blocked read of a credential file stopped all handshakes

- **State:** fixed
- **Test:** `TestHungFileStopsNoHandshake` in `internal/auth`
- **Change:** While the read of a credential file hangs, a node keeps its previous credentials, and `status` lists the problem.

Found by an independent model tester at 8b2de0e. A FIFO stood in for a hung mount; no handshake ended in 30 s, and `status` said healthy.

**Cause.** `reloadable.getValue` read the files under its mutex, in the handshake.

**Fix.** One goroutine reads, and callers wait for it for at most 50 ms from its start. That keeps "a replaced file applies within a second" without a
polling goroutine per file. A token with an unknown key needs the current file, so it waits up to 2 s and then gets a transient refusal. Peer certificates,
token keys and admin tokens use the same type.

`credentials_disk_stall.py` and its control exit with 0. The test fails if callers wait for the read. A real hung disk was not tried.
