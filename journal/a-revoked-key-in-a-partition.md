# K37: servers that were cut off together honoured a revoked key

**Found by** an earlier developer (a model), who admitted it in the manual.

**How it showed.** Two servers that reached only each other served the key for as long as that lasted.

**Cause.** Each confirmed the other's old config.

**Fix.** A server takes keys only if it has also heard from the controller, or from most servers, in the last 20 s.
What remains is most of the servers being cut off from the whole control plane, which to them is down.

**Cost.** With the control plane down, a minority of the servers answers 503 to all keys but the root's.

**Test.** `TestServersThatAreCutOffTogetherStopTakingKeys`, `TestMostServersTakeKeysWithNoControlPlane`.
