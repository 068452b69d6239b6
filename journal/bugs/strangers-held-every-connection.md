# Strangers held every connection

**Found by** a tester (a model): `keys/03`.

**How it showed.** Clients with no key downloaded one public file slowly, on more connections than a server or gateway takes. No key got an answer.

**Cause.** Each such request protected its connection from being closed for room, as one with a key does.

**Fix.** Requests with no key protect at most half of the connections between them. Protecting none would cut off every public download whenever the process is full.

**Cost.** In a full process, the public downloads beyond that half are cut off after half a second.

**Left.** One team's slow clients can still take every connection, since keys have no such share.

**Test.** `TestStrangersWhoStallPublicDownloadsLockNoKeyOut`.
