# Talking only to the last release

The program spoke formats 4 to 6. About 110 conditions held features back for peers of 0.4.0 and 0.5.0, and quotas and repair each had a second protocol for them. Three known issues needed such a peer.

`OldestPeer` is now 6. Outside the S3 front end that removed about 1,600 lines of Go, with tests and without generated code. The price is that a cluster of 0.4.0 or 0.5.0 must roll out 0.6.0 first, or stop once.

## What had to stay

- **Every condition in `Apply`.** A stored change must replay to the config that it first gave. The migrations of a rise were already written as "from below 6 to 6 or above", so a rise from 1 straight to 6 does them all.
- **The ledger's quorums for formats 4 and 5.** A stopped cluster's last version was shown under those, so a start must ask as many servers as they need.
- **`KeysQuery.Format`.** Nothing here reads it, but a controller of 0.6.0 hides narrowed keys from an asker that sends none.
- **The client's writes without a reservation.** A comment blamed old servers, but today's also decline some reservations.
- **The refusal to rewind or restore without guards.** Those commands speak only S3, so no handshake keeps them from an old cluster.

## What changed with it

- Every delta is sealed in etcd from the first. It used to wait for format 5.
- A cluster from before 0.4.0 used to stay at format 4 while clients used a host that it would refuse. It now refuses that host from its first start, with a 400 that changes nothing. The upgrade's steps say to give `--domain`.
- A standby's worker refuses a site below format 6, since it no longer confines its orders to what that could hold.

## A test that went blind

`TestNoVersionIsClearedThatCannotBeCopiedAgain` built its worker by hand, and so by default as one for a standby of format 5. Without that mode it cleared nothing, and still passed. Only its mutant showed that.
It now strands a version's tags, which today's worker mends by clearing.
