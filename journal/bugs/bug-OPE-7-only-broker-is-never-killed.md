# OPE-7: a host's only broker was never killed when it hung

- **State:** fixed
- **Test:** `TestOnlyBrokerOfAHostIsKilledOnceThatIsSafe` and `TestKillOfABrokerNeedsARecentAdmission` in `internal/node/supervisor`

Found by an independent model tester. With one broker per host, a stopped one still existed after 45 s, although its stop was safe.

**Cause.** Only a running sibling asked the catalog for the watchdog.

**Fix.** Without one, the supervisor asks by itself, as it does at SIGTERM. A refusal is logged, and the request repeated after 5 s.
