# Stand-ins: serving through a second fault

**Problem.** A dead server kept its routes for `replace-after`, ten minutes, since one timer governed records and bytes. Meanwhile a second death or reboot stopped the routes that the two shared: 1 to 5% of all on 9 to 30 servers, and 10% with a zone down, which is never replaced.

**Why a shorter `replace-after` is no answer.** It moves 30 TB for a reboot. It is also slow, at 69 routes a second. That rate is no limit of the hardware: `replace-routes` lets 256 go at once, and each batch waits 3 s for its start and about 0.7 s to complete. The cap is right, since each of those routes is copied whole. So a stand-in must copy nothing, and then needs neither the cap nor the notice.

## One rule

The hard part was not the loan, which a redeploy already made. It was everything else that may happen to a route during ten minutes, and never did during a redeploy's second.

| Option | Outcome |
|---|---|
| A third caller of the redeploy's `lend` | Reasoned about. Its hand-back is the route's first plan and holds up the others. So a death just before a boundary would stop that server's share of the move for ten minutes. And it lends one owner at most. |
| Operators' loans, made by the controller | Reasoned about. [Their overlaps](../bugs/overlapping-loans.md) took two fixes, and each needs an end, which an outage does not have. |
| A new field in each window, with the owners that it stands in for | Reasoned about. It is the plainest, but the redeploy that upgrades from format 4 could not use it, so both mechanisms would stay. |
| **A home, and a function from it to the owners** | Chosen. |

Plans change a route's home, and know nothing of stand-ins. A silence or a redeploy makes a server absent, and knows nothing of routes. `staff` gives the owners for a home, and every window goes through it. A second fault, a failed stand-in and a move onto a dead server are then no cases at all. The home is stored as the planned hand-back that format 4 has, so older servers copy ahead and sit out as they did.
That replaced the redeploy's `lend`, `lendAll` and `isLent`, `heldForCopy`, the choice in `spareResting`, and the borrower's timer. With the rest, 240 lines went. The product is about 600 lines longer all the same.

Silences count only from format 5. A controller of format 4 takes every such hand-back for a redeploy's, and would crash if there had been none.

## What a stand-in that has not pulled may answer

Anything, since it never answers alone: [the rules](../../docs/internals/records.md#stand-ins) did not change. The simulator already tried every quorum with each server destroyed. Three mutants show what that rests on: counting the stand-in's pull, taking its word alone, and taking its silence for a confirmation each give a wrong value.

## Timers that went, or stayed

- **The borrower pulled if its window had not settled in 5 s.** With a zone's 40,000 routes, that would answer a slow storm by copying every record, and so would a controller that died just after lending. A stand-in's pull helps only if one owner has pulled and the other cannot. The controller knows that, so it now renews such a window as no loan, 10 s after the first pull.
- **A flapping server** gets its routes back after 1 s, doubling to 32 s. Fifty flaps of 5 s in every 16 made 101 windows without that, and at most 10 with it.
- **A loan is renewed as no loan when its floor expires,** which has the borrower copy it. That is left out for a silent lender: nothing paces it or checks for room. So floors wait for `replace-after`, or for a zone's return, as they did before.

## Wrong guesses

- **That the least busy server is the best stand-in.** At `replace-after` it becomes the owner, so sixty servers went from 198 [triples](few-triples.md) to 360 after one death, where the test allows 230. Stand-ins now keep to the triples in use, as successors do.
- **That the right zone always comes first.** The first server of a zone to return would have borrowed all the others' routes: 300, beside its own 100. No server now borrows more than the busiest one owns, while another can.
- **That "most servers" can be a count of heads.** The loss of the largest zone then passed for a deaf controller. Zones now weigh the same, as they do for the config.
- **That a lent route need not split.** A route that swamps its owners makes them seem silent, one after another, and only a split relieves them.
- **That stand-ins would free a redeploy from waiting for a dead server.** They free its routes, but a group with a dead holder has no copy to spare, and its other holders cannot finish an epoch. Stopping a server regardless would break the redeploy's promise. So it restarts first the servers that share no group with the dead one, and then has that replaced, after 30 s.

## Cost

A pause of over 3 s now costs each of the server's routes two handovers, where it cost none. A read that asks the stand-in for an old key needs a second round trip, so stand-ins are asked last.

## Measurements

All processes and the load shared four cores of a 32-vCPU VM, whose other cores were overloaded with other work. So the figures are only indicative. The first table has one run of each.

| `baton-lab stand-ins` | Routes | Lent after | Bear a fault after | Back and complete, from the restart |
|---|---|---|---|---|
| One of nine servers | 2,000 | 3.2 s | 3.5 s | 2.8 s |
| `--servers 15 --routes 40000 --zone --rate 200` | 40,000 | 6.8 s | 7.8 s | 18.6 s |

Of those times, 3 s is `stand-in-after`. The zone's routes then moved at 8,000 a second. Its p99.9 was 177 ms before the fault, 188 ms during it, and 1,019 ms while five servers booted and took their routes back.

`baton demo --rate 2500 --seed N` ran alternately with `--set stand-in-after=1h` and with the default. No call failed. Stand-ins were no worse in any pair, but this machine is too noisy to show a gain.

| | p99.9 of GETs, in ms | of PUTs | Complete after |
|---|---|---|---|
| No stand-ins | 339, 223, 192 | 503, 293, 260 | 15.4, 15.0, 15.5 s |
| Stand-ins | 198, 125, 111 | 363, 169, 149 | 16.0, 15.9, 18.4 s |

The move completes later, since the server that was killed must first stay up for a second and get its routes back.

## What the full seeds found

A few thousand seeds had passed while this was built. Seed 841 of `TestCoding` then never settled. The borrower's timer had covered the borrower of an operator's brief loan too, and the rule that replaced it enlisted only stand-ins.
Usually a stand-in for the silent owner hid that, but this chain had too many unsettled windows to take one. The server and the controller had each worked out for itself who sits a window out. Both now ask `Route.Keepers`. `TestABorrowerPullsIfAnOwnerCannot`

## On a quiet machine

One run of each, at `7bf40900`, on a quiet 32-vCPU AMD EPYC VM. The times are from the kill, and include the 3 s of `stand-in-after`.

| Command | Routes | Could bear a fault after | p99.9 before, while dead, and from the restart |
|---|---|---|---|
| `baton-lab stand-ins` | 2,000 | 3.1 s | 4, 7 and 8 ms |
| The same with `--servers 15 --routes 40000 --zone --rate 200` | 40,000 | 5.8 s | 5, 32 and 53 ms |
