# Rotating the secret

**Problem.** One secret gave the certificates, the root S3 credentials, the reservations' key and every team's secret key, and it could never change. A control member's directory also held the members' private key, because etcd takes its key only from a file.

## Two rounds of restarts

The secret file may hold two secrets. The usual way has three rounds: trust the new, use the new, drop the old. The middle one is not needed if a process with both can prove itself to a process that has either.

| What derives from the secret | With both |
|---|---|
| The peer certificate | The new authority signs it, and the old authority signs the new one. One chain leads to both. |
| A reservation | It carries a MAC under each, and any one that fits is enough. |
| The root credentials | Both are taken. |
| The name in a control member's archive | Any secret in the file is taken, and the one in use is written. |

Reading the file again while running would have spared the restarts. But etcd reads its authorities once, and connections made under the old secret would have had to be found and closed. `redeploy` already restarts servers with nobody noticing.
`secret retire` does not take the operator's word that a round is over: it connects to every process with the new secret alone, and afterwards with the old alone.

## Teams' keys

A key's secret is derived, and a server must be able to compute it, so a hash will not do. These were weighed on paper.

| Option | Why not, or why |
|---|---|
| Try every secret that the file has | The leaked one would also open the keys made after the rotation. |
| Store each key's secret in the config, encrypted, and encrypt it again at a rotation | Up to 500,000 rows change at once, and old copies of the config open with the old secret anyway. |
| **Each key names its secret, and retired secrets stay in the file** | One number in a key. An export needs nothing more. |

No option can help a key from before the leak: its secret is known to whoever has the old secret and the key's id. So `secret retire` lists those keys.

## etcd's key

It is in a file that exists only in memory, which etcd opens as `/proc/self/fd/N`. Deleting a real file after the start would not do, since etcd reads it at every handshake. Other systems than Linux get a temporary file.

## The test

`go test ./test -run TestRotatingTheSecret -v` has four servers and three control members, on a busy 32-vCPU AMD EPYC VM. A team's key sends 250 requests a second throughout, and the old and then the new root as many again.
In its first run none of 46,902 operations failed, and the longest wait was 144 ms. The clients go to another server when one refuses connections, which 1,482 attempts met.
