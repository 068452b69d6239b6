# Placing and healing groups

The controller had to decide which groups exist, which take new blobs, and when a slot moves. The figures come from `go test -v -run 'Sixty|EvensOut|JoinOneByOne' ./internal/control`,
which runs the real controller over servers that only report. They are counts, and do not depend on the machine.

## Which groups are open

Servers join one by one, so the first three get every group, and often hold data before the fourth arrives. Three ways were considered; only the last was built.

- **Derive the groups from the copysets.** Copysets are dealt afresh whenever a server joins. Each join would close every group that had data, and open a new set on new triples.
- **Move slots to each new server.** That copies bytes that nobody asked to have copied, which `rebalance` exists to schedule.
- **Open and close groups toward a target for each server.** Writers choose evenly among open groups, so this steers new bytes and copies nothing. Each step must lower the sum of
  squared errors by a margin, so the search ends, and a disk whose size wavers changes nothing.

Growing from 3 to 24 servers one at a time needs 240 open groups. An empty cluster ended with 249 in all, since empty groups move. One that stored data between all joins ended with 582.
The first version chose triples without looking at closed groups: when 60 of them had room again, it still created 17 new ones. Reuse now ranks above any gain in evenness.

## Keeping to the routes' triples

Each further triple is one more way for three failures to lose data. On 60 servers with 10,000 routes, groups as placed add none to the routes' 197, because an empty group on a triple
that is neither a copyset nor used by a route is moved.

| | Routes alone | With groups |
|---|---|---|
| After a replacement, if a known triple may have 10% more to fetch | 260 | 268 |
| If it may have twice as much, and the routes' plans of the same change count as known | 255 | 255 |
| After adding three servers and rebalancing | 291 | 343 |
| After 1,000 more buckets | 487 | 513 |

The last two miss the goal of adding no risk. The new servers' open groups are on their new copysets, which routes use only as buckets are made, and rebalanced slots do not always
find a triple that a rebalanced route has. We guessed that the balancer's first pass, which places large items without regard to triples, was the cause. Making it try known triples first
did not help: 342 became 339 to 354 over three runs. Copysets that change little when a server joins would help routes too, which went from 291 to 487 by themselves. [That was done later](few-triples.md).

## Moving a slot and giving up are separate decisions

A move is always safe, since the old holder stays a member. So with two holders dead, both slots move at once and the survivor's blobs get their copies back, while the epoch waits.
The controller gives up on a member only when it is the one member that is down. Giving up on one of two would be allowed, but if that one came back and the other did not, the group would
be stuck behind the wrong choice. That can still happen when the second dies later. The first is then given a slot again in the change that gives up on the second, which is the only way in which
the rules let it count again.

**A lost disk is the second fault.** The rule speaks only of giving up twice. But if one holder is cut off and another comes back empty, completing the epoch would let the first drop the only copy.
The group therefore remembers which members failed their disk check. The server's own `Lost` version would not do: a new server's first boot sets it too, so a rebalance onto a new server would have blocked every give-up.

## Plans keep no progress

A rebalance can move thousands of slots over hours, a few at a time. Rewriting the plan after each batch would put the whole list in every change. Whether a handover is still to come follows from the
group's holders instead, so the plan is written twice, and a new controller carries on. Cancelling replaces the list by its reverse.

## Full holders

The first version moved slots off a server that had been full for `replace-after`. A group lives on one disk, so a server can have room and still be unable to store a group's pieces. The test is now
that some disk is full, and that the holder has missed pieces of that group for `replace-after` without gaining one.

## Cost

The controller walks all groups twice a second. With 1,000 servers and 10,000 groups that took 6.2 ms, and with 60 servers 0.45 ms (`GOMAXPROCS=4 go test -run '^$' -bench Controller ./internal/control`,
on a 32-vCPU AMD EPYC VM at a load average of 87 from other work). At about 1% of a core, tracking what changed was not worth its code. Completing epochs does go by the reports alone.
