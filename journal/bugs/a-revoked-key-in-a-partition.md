# K37: servers that were cut off together honoured a revoked key

**Found by** an earlier developer (a model), who admitted it in the manual.

**How it showed.** Two servers that reached only each other served the key for as long as that lasted.

**Cause.** Each confirmed the other's old config.

**Fix.** A server takes keys only if it has also heard from the controller, or from most servers, in the last 20 s.
What remains is most of the servers being cut off from the whole control plane, which to them is down.

No system can mend that. Take two runs in which most servers hear nothing from the control plane, the operator or the other servers.
In one, all those are down. In the other they are cut off, and revoke a key. The servers see the same in both, so they answer the same:
either they refuse a good key while the control plane is down, or they take a revoked one. Reads and writes must go on, so they take it.

What can be kept is the command's word. `baton key revoke` used to succeed whatever it had reached. It now fails if most servers could not be reached,
and so does its repeat. If fewer could not, it waits out their 20 s. The HTTP API fails in the same way, and names the few instead of waiting.

**Cost.** A revocation takes 20 s while a server is down. With the control plane down, a minority of the servers answers 503 to all keys but the root's.

**Test.** `TestServersThatAreCutOffTogetherStopTakingKeys`, `TestMostServersTakeKeysWithNoControlPlane`, `TestARevocationIsNotConfirmedWhileMostServersTakeTheKey`,
`TestARevocationIsConfirmedOnlyOnceTheServersOutOfReachRefuseTheKey`. `TestMostServersRefuseAKeyThatWasRevokedWhileTheyWereCutOff` shows what remains.
