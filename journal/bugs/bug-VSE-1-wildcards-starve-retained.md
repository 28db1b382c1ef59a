# VSE-1: many wildcards' backlog starved a topic's retained message

- **State:** fixed
- **Test:** `TestBacklogOfManyWildcardsStarvesNoRetainedMessage` in `internal/gateway/mqtt`
- **Change:** None beyond MQTT-14.

Found by an independent model tester. A client that stayed behind on 12 wildcards got nothing of a new topic.

**Cause.** The shares of [MQTT-14](bug-MQTT-14-wildcard-starves-subscriptions.md) kept the backlog above 256 KiB. A retained message was read only below that, and its topic waits for it.

**Fix.** The topics' retained messages have a share too.

**Scripts.** `backlog_starves_subscription.py` and its control hold.
