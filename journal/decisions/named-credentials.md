# Named credentials

**Problem.** `baton status` needed the cluster's secret, and so did a sign-up service that made keys. Whoever had it was a member for good, and the record of changes took their word for their name.

## Where a credential is checked

A command is not one call to the controller. `usage`, `locate`, `audit`, `redeploy` and `key revoke` also ask servers. These were weighed on paper, and only the last was built.

| Option | Why not, or why |
|---|---|
| A client certificate with the role in it, checked on every peer port | Every handler would need to know its caller, etcd and programs of format 2 would take the holder for a member, and a rotation would end every credential. |
| Tokens on the control members' port | The holder must recognise that port, whose authority changes with the secret. An HTTP API would still need a door of its own. |
| An HTTP call for each command | Each command would exist twice, and `redeploy --exec` has to run on the holder's machine anyway. |
| **The console forwards the command line's own messages** | It already had the secret, ordinary TLS and sessions. The command line swaps its `wire.Network`, and no command knows. |

The console builds each message anew from the one part that it allows, sets the name itself, and finds a server's address from its id. So a holder can neither pose as a server nor make it dial elsewhere.
A command of the controller that the table does not list needs `operate`. A message to a server that it does not list is refused.
The price is one more process to run, and one read by the controller for each call. That read is also why a revocation needs no waiting, and why no credential works while there is no controller.

## What is stored

A credential is a row among the access keys, with a role and the SHA-256 of its token. That took no new part of the config, of its changes or of its snapshots.
The first plan went further, and derived the token from the cluster's secret as a key's secret is. Then whoever had a leaked secret, and had read the config with it, would have kept every operator's power through the rotation.

Only the secret's holder can create a credential. If `operate` could, revoking a holder would not remove them, and they could act under any name.

Reading the code found one hole. Creating a key is safe to repeat because the order carries the key's random token, and that token is half of the public access key. Passed through, an order with it would have been answered with that key's secret.
So the console draws the token itself, and never forwards that command.

## Export and import

An export holds no secret, since a key's secret derives from its id and the secret file. So the keys must keep their ids, which contain the config version of their birth.
In a new cluster that version may lie in the future. A server that has such a key uses it without asking the controller; the test stops every control member to show that.
On four servers of a busy 32-vCPU AMD EPYC VM, `baton import` took 15 s for 5,000 buckets and 40,000 keys, and `baton export` took 1.1 s through a console. Each is one run.

## Deletions in the log

A deleted file's name would outlive `erase-within` in the log, so the line has a hash of it. Whoever misses a file knows its name. These lines have no limit on their rate, since a mass deletion is when they are needed.

## The procedures

The tests run the commands from `docs/operate/backup.md` itself. Its first draft gave rclone `--checksum`, which falls back to the size alone for a file that was sent in parts, so a change of the same size would never have been backed up.
The default compares times instead, at the cost of a HEAD for each file. The first draft for two lost zones also failed: `salvage` needs the new servers first, and those need the control plane first.
