# FIE-2: Kubernetes restarted the hosts after a shutdown

- **State:** fixed
- **Test:** `TestHostCanWaitForSIGTERMAfterAShutdown` in `internal/node/supervisor`
- **Change:** `hivelane serve --wait-after-shutdown`, which the manifests set.

Found by an independent model tester, with a script in the kubelet's role. The cluster resumed before its operator had scaled it to 0. The last brokers then waited for a
safe stop, and forcing them lost messages.

With the flag, the supervisor outlives its nodes until SIGTERM. `/healthz` succeeds and `/readyz` fails meanwhile, and the directories can be copied. It is not the
default, since scripts and systemd wait for the exit. Kubernetes itself was not run.
