# ADM-1: `remove` kept a former broker and unlisted the running gateway with its name

- **State:** fixed
- **Test:** `TestRemovalOfABrokerKeepsTheRunningGatewayWithItsName` in `internal/catalog`; `TestGatewayWithTheNameOfAStoppedBrokerRepeatsNoEvent` in `internal/catalog/control`; `TestHostWithAFormerBrokerAndADeadGateway` in `cmd/hivelane`
- **Change:** After a reduction of `--broker-cores`, `remove` deletes the former broker and keeps the gateway that has its name. `remove HOST` also forgets the host's dead gateways.

Found by an independent model tester. `remove` said "removed", the broker stayed `down`, and `clients` listed 3 of 6 clients.

**Cause.** The freed core becomes a gateway with the broker's name, and several places took a name for one node.

| Place | Fix |
|---|---|
| `remove` took the name for the gateway's alone | It deletes the broker, and only a gateway without a session |
| `status --wait --node` found the stopped broker first | It judges the gateway |
| Each status added the events "is up" and "joined", which would displace all others | Events leave out the replaced broker |
| `remove HOST` left out all gateways | It includes the unreachable ones |

`remove_former_broker.py` and its control exit with 0.
