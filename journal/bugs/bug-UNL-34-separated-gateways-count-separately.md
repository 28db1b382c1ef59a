# UNL-34: gateways without a common broker enforce a token's limits separately

- **State:** open
- **Outcome:** not reached
- **Test:** `TestGatewaysWithoutACommonBrokerShareALimit` in `internal/peer/quota`
- **Known issue:** While two gateways reach no common broker, each grants a subject its token's whole limits of connections and rates.

An independent model reviewer found it among the limits that only the manual and the journal listed.

**Cause.** Each gateway counts at a broker that it reaches, and the brokers do not exchange their counts.

In the test the brokers reach each other, so they could. Across a complete partition, only a refusal of all limited subjects on one side would keep the limit.

The report's other case, a series of connections that fills the brokers without tokens, is [K24](bug-K24-no-limit-per-address.md).
