# Keeping zones apart

## The problem

Six servers stood in three zones. A `move --from s3` was ordered while a redeploy restarted s6, the other server of that zone. Half of the routes then kept two owners in one zone for good.
`wait --until complete` succeeded, and no alert fired. When a zone failed, 8 of 30 buckets refused reads for over 60 s.

Placement took a resting server for a dead one, and a move puts health before zones, since a window with a dead owner cannot complete. Drains chose in the same way.
Nothing but a `rebalance` ever separated a route, or a group of over 1 GiB.

## The rule

**A zone is given up only to restore a copy or to get past a dead server, and is taken back as soon as it can be.**

- A move or a drain may choose a resting server, if no server that is up would be as safe. Planned windows and handovers of slots already waited for one.
- The controller gives any crowded route or group a server in a zone that it lacks. That server must be present, and keep room for writes. Each such move wins a zone, so there is no churn.
- A status counts what is crowded, and a wait lasts while a missing zone has a live server. With the whole zone down the wait ends, and prints the count: a cluster that has replaced a dead zone is as whole as it can be.

The same script now leaves 0 of 30 routes crowded, and no bucket refuses. The simulator checks at the end of each run that every route and group spans the zones.

## Options not taken

None of these was built or measured.

| Option | Why not |
|---|---|
| Only wait for resting servers | A dead or full server crowds routes too, and so does a new zone. |
| Only mend afterwards | The records are copied twice, and one zone can stop the routes in between. |
| Have repairs wait too | Three copies in two zones outlive whatever two copies in those zones do. And a batch waits for the repair of its groups, so one resting server could wait for another for ever. |
| Refuse a move during a redeploy | A redeploy of 60 servers is long, and a move is often ordered for later. |
| Limit what a zone's only server is given | The rest would stay crowded for good, and new buckets go there anyway. |

## Costs

- A move off a zone's only server is undone. Where there is a choice, the controller keeps the owner that the last order brought, and avoids the one that it removed.
- The first server of a third zone is given a copy of everything that fits, 256 routes at a time. It used to wait for a `rebalance`.
- While any plan is pending, the controller walks its routes twice a second. Otherwise it looks only at the triples in use.

## A wrong guess

The first script in the simulator failed with the fix in place. Its redeploy had drawn a batch of both servers of a zone, and groups are then opened in two zones on purpose. The script now restarts one server at a time.
