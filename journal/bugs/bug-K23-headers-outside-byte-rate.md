# K23: `bytes_per_second` omitted the headers

- **State:** fixed
- **Test:** `TestPropertiesCountAgainstTheByteRateOfTheToken` in `internal/gateway/mqtt`
- **Change:** `bytes_per_second` also counts a message's headers beyond 512 bytes. Raise it for subjects that send larger ones.

From the project's earlier records. A subject could store 32 KiB per message at no cost, which the test reproduced. It was not run on separate processes.

**Fix.** The native protocol, MQTT, wills and HTTP charge the headers. The first 512 bytes stay free, so that tokens which were sized for payloads keep working with a trace context.
