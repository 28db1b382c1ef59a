# MOB-4: Offers and answers wait behind a backlog in the send queue

- **State:** fixed
- **Test:** `TestOfferPassesABacklogOnASlowLink` in `internal/gateway/mqtt`

Independent model testers found it three times. Offers of 5 s arrived after 27 s at 64 kbit/s (MOB-4). A publish timed out
behind a filter's catch-up (API-10), and `GetRetained` was answered "busy" for as long as one lasted (API-4).

The queue was limited by bytes instead of time. A connection now has a [send window](../send-window.md), and a read's answer
may use the room above the deliveries. `TestAnswersAndTopicsPassANativeFilterOnASlowLink` covers the native protocol.

A message that expires during the second or two for which it is in transit still arrives
([MOB-4b](bug-MOB-4b-offer-expires-in-transit.md)). The wait also remains behind a proxy
([API-10b](bug-API-10b-proxy-hides-a-slow-link.md)) and at a service's start ([API-4b](bug-API-4b-first-window-of-a-service.md)).

Cost: a new connection needs a few more round trips to reach a fast link's rate, about 1 ms on loopback.
