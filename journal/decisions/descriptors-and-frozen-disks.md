# Surplus connections, and a disk that says nothing

## Descriptors

**Problem.** A server took up to 16,384 connections whatever `nofile` was. With 1,024, clients took every descriptor, the store could
not open a file, and the process ended as if the disk had failed.

The descriptors are now shared out at the start: an eighth each to open segments and to index tables (1,024 at most), an eighth each to
peers' connections in and out, 128 to the rest, and what is left to clients. Should they run out all the same, opening a file waits.

What to do with the clients that do not fit:

- *Close them at once,* as before. A thousand idle connections then refuse everybody for up to two minutes.
- *Leave them in the kernel's backlog,* with `netutil.LimitListener` alone. Nothing fails, but a new client waits until enough idle ones
  time out.
- **Chosen: the backlog, and a full server makes room.** It closes connections that have had no request for half a second, and busy
  ones after their next response.

`go test ./test -run SurplusConnections -v` opens 1,500 idle connections to a server with `nofile=1024`. On a 32-vCPU AMD EPYC VM,
shared with other work, a new client's PUT took 20.3 s before, which is the header timeout, and 1.4 s after (one run each).

`netutil` hides the socket behind its own type, and the check for abandoned requests needs the socket. Hence the small wrapper that
hands it back.

## A frozen disk

**Problem.** `/-/ready` never looked at the disk.

- *Watch the age of the oldest queued write.* Free, but an idle server has none.
- *Write when somebody asks.* The check then either hangs with the disk, or gives the answer from before the freeze.
- **Chosen: sync one byte of an unlinked file each second,** and fail the check while that has taken over 5 s, or has failed.

The limit is long on purpose. Overload slows every disk at once, and must not empty the load balancer. A full disk stays ready, since
it serves reads. The test freezes syncs with a signal in the `inject` build; it has not been run against `fsfreeze`.
