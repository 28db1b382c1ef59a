# FLD-2: one client's topic name stops other clients' wildcard subscriptions

- **State:** fixed
- **Test:** `TestTopicWithARejectedCharacterIsRefused` and `TestStoredTopicWithARejectedCharacterIsEscaped` in `internal/gateway/mqtt`
- **Change:** See STR-3.

Found by an independent model tester: after a retained message on a topic with U+0085, a `mosquitto_sub` with a wildcard got no message. It has the cause and the fix of [STR-3](bug-STR-3-rejected-strings.md), whose script covers it.
