# PER-6: four kinds of connection state were not charged

- **State:** fixed
- **Test:** `TestStateOfAnIdleConnectionIsCharged`, `TestUnreleasedPublishesCloseAConnectionOfAFullGateway` in `internal/gateway/mqtt`, `TestLargeHandshakeIsCharged` in `internal/driver/eventloop`
- **Change:** Large TLS handshakes, removed subscriptions and unreleased QoS 2 publishes count toward a gateway's memory limit. A full gateway may close an MQTT connection that has over 128 such publishes.

Found by an independent model tester. Idle MQTT connections took a gateway of 128 MiB to between 216 and 298 MiB.

**Cause.** `crypto/tls` keeps a handshake's buffers, and the tables of subscriptions never shrank. Neither was charged, nor were a `producer_id` and the receipts.

**Fix.** A connection keeps only the hash of its `producer_id`, and the tables at egress shrink, also for the SDK. The rest is charged.

**Scripts.** `tls_memory.py` holds in its four modes.
