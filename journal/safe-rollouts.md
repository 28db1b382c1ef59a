# Rollouts that cannot take a cluster down

No option was run on a Kubernetes cluster. The facts about it are from the source of its StatefulSet and EndpointSlice controllers and of the kubelet.

## A second broker while one is down

A rolling update deletes the outdated pod with the highest ordinal, and waits only for pods above it. It consults no disruption budget.

| Option | Verdict |
|---|---|
| `OrderedReady` | The first founder is not ready until the others exist, and the same holds after two pods are lost. |
| Every broker is unready while any shard is under-replicated | The update does not look at the pods below the one that it deletes. |
| `OnDelete` and a script | Safe until someone deletes a pod or drains a node by hand. |
| A `preStop` hook with `safe-to-stop --wait` | The kubelet stops the container when a hook fails, and this one could fail on a certificate or a token. Two hooks can both be told yes. |
| The broker waits after SIGTERM (chosen) | No credentials, the same under any supervisor, and the catalog's leader admits one broker at a time. |

The headless Service publishes unready addresses, so a terminating pod keeps its name. The costs: the last brokers of a deleted cluster wait unless they are
deleted with a short grace period (the kubelet does not honor one that is shortened later: kubernetes/kubernetes issue 83916), and the leader holds the permission only in memory, so an election during a broker's handover could admit a second one.

## Waiting is the default

At first only the Kubernetes manifests set `--safe-stop-timeout`. Three hosts with the systemd settings that were restarted together kept 0 of 50 retained messages; they now keep all 50.

| Option | Verdict |
|---|---|
| Set it in the example configuration | Every other configuration stays unsafe. |
| A default of some minutes | A host that is down for longer turns a restart into a loss. |
| A default of 30 days, and a second signal to override it (chosen) | Stopping a whole cluster takes two signals. |

With one replica the default does not wait, since no other host's return could make the stop safe. A supervised broker that gets SIGTERM before its host is admitted waits by itself,
because systemd's default `KillMode` signals every process.

## A changed `--retention`, `--shards` or `--replicas`

| Option | Verdict |
|---|---|
| A warning | Nobody reads it during a rollout that succeeds. |
| Exit | A rollout stops with one broker down. Worse, a file that was edited months ago keeps every broker down after a power failure. |
| Serve with the cluster's value, and fail `/readyz` (chosen) | A rollout stops at the first broker, with every replica in place. |

Only values that the operator has set are compared, so a broker may omit them in a cluster that does not use the defaults.

## A host whose brokers all hang

Only a running broker asked the catalog, so such a host waited for a second signal.

| Option | Verdict |
|---|---|
| Kill the hung brokers | They may hold the last majority of a shard, and can still resume. |
| The admin process asks | The admin port can be off. |
| Start one more node to ask | It would join the cluster as a gateway, and appear in its status and events. |
| The supervisor asks (chosen) | It reads a broker's identity and saved directory, and sends single requests without a session. It does so only after SIGTERM, and only if no broker runs. |

Nodes that are hung when the host drains are killed at once. In the test, the host stopped 1.8 s after the signal, and a second hung host was refused.
