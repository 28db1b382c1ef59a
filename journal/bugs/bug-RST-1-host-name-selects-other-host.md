# RST-1: a host's name selects a node of another host

- **State:** fixed
- **Test:** `TestExpandHostNames` in `cmd/hivelane`
- **Change:** `safe-to-stop`, `drain`, `undrain`, `remove` and `status --node` refuse a name that can mean different nodes, with exit code 2. Write `node=NAME`, `host=NAME` or `machine=NAME` in such a script. This needs no `finalize`.

Found by an independent model tester. With the hosts `mq`, `mq-1` and `mq-2`, a node of `mq` is also named `mq-1`. While `mq` was down, `safe-to-stop mq-1` judged that
stopped node and agreed, and the stop of the host `mq-1` lost 1,000 messages.

`findHostNodes` silently preferred a node's name to a host's. The commands now collect all three meanings of a name, and fail if they differ. Two overlaps keep their
documented meaning: a host that has adopted a broker with its own name, and a host that is named after its machine.

The same preference made a machine's name select only its node of that name, and a machine's name hide another machine's host. Both are refused too. `recover` takes only names of nodes.

`host_name_selects_other_host.py` and its control exit with 0.
