# FLD-1: a line feed in a header stops libmosquitto's subscribers

- **State:** fixed
- **Test:** `TestStockClientsReceiveMessagesWithAnyHeader` in `internal/gateway/mqtt`
- **Change:** See STR-3.

Found by an independent model tester: `mosquitto_sub -V 5` got 1 of 10 messages over 12 connections. It has the cause and the fix of [STR-3](bug-STR-3-rejected-strings.md).
`header_blocks_mqtt_subscribers.py` and its control hold. The test also publishes a tab and invalid UTF-8 over HTTP.
