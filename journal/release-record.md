# The record before the sixth version

A model that wrote none of the code listed the promises of the brief and the manual. It recorded what SDK, MQTT, HTTP and group clients sent and got back under faults, and checked that record against each promise.

It found [PAU-13](bugs/bug-PAU-13-clients-wait-on-an-isolated-gateway.md), and a further case of [K44](bugs/bug-K44-pauses-add-up.md).
