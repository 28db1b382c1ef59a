# RCD-1: a closing gateway dropped both a client's last publish and its will

- **State:** fixed
- **Test:** `TestDrainStoresThePublishesBeforeADisconnect`, `TestWillStandsIfACloseDropsAPublishToItsTopic` in `internal/gateway/mqtt`
- **Change:** A gateway that drains or moves its clients still stores up to 16 KiB of publishes that a DISCONNECT follows.

Found by an independent model tester. Devices published a retained "offline" and a DISCONNECT during a drain, and all 20 stayed "online".

**Cause.** The drain held the publish for the next gateway. The search of [VSE-2](bug-VSE-2-unread-disconnect-at-any-close.md) skipped it, and cancelled the will.

**Fix.** A moving connection keeps reading behind a held publish. If it finds a DISCONNECT, no next gateway follows, so it handles all of those packets in order.

**Elsewhere.** Another close, such as a publish timeout, cannot store what it skips. If that includes a publish to the will's topic, the connection has ended before its DISCONNECT, and the will stands, as on 8b2de0e.
At a takeover the DISCONNECT still counts, because the client is connected again.

**Scripts.** `rcd1_last_publish_and_will_dropped.py`, `disconnect_behind_publish.py`, `close_check.py` and their controls hold.
