# RST-3: `recover --catalog` overwrites a running gateway's bans with an older list

- **State:** fixed
- **Test:** `TestRebuildTakesNewerPoliciesFromAGateway` in `internal/catalog`
- **Change:** `recover --catalog` keeps the newest bans and retention rules that any reachable broker or gateway has, and prints how many. This needs no `finalize`. The command waits until one broker has run for 4 s.

Found by an independent model tester.

## How it showed

One broker was stopped while a ban ended and another began. The two other brokers then lost their disks. After the recovery, a gateway that had run throughout admitted the banned subject and refused the other.

## Cause

The rebuild asked only brokers, and gave the survivor's old list a version of the new epoch, which replaced the gateway's.

## Fix

Gateways answer no request. So a broker without a leader states its versions in discovery, and a gateway with newer bans or rules sends them (`policies.go`).
The rebuild takes the newest of each from all brokers. That also covers a running broker whose state is older than a restarted one's summary.
The command prints both counts, and says what to check.

A change that no reachable node has seen exists nowhere, and cannot be restored.

`catalog_recovery_reverts_bans.py` and its control exit with 0.
