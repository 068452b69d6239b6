# A gateway's reads share connections

The gateway had a connection for each call in flight. [Rule G1](../../docs/internals/gateway.md) gives its reads and reservations one or two to each server.
