# Getting the handover out of the tail

## The problem
At 70% of capacity with heavy-tailed sizes, the storm's p99.9 was 247 ms and its longest wait 633 ms, against 20 and 46 ms with no storm. The goal is twice the calm.

    baton demo --share 0.7 --size 12KB --tail 1.2 --second-move=false

The runs below are single ones, on 16 cores of a 32-vCPU AMD EPYC VM whose other cores were busy, so capacity wandered by a tenth. They guided the
work; the repeated runs on a quiet machine are in [the past runs](../runs/runs-on-one-machine.md#the-storm).

What made progress possible was `perf record -g -C 0-15` through the boundary, with each sample put into one of twenty groups by its stack, and the groups
printed for each tenth of a second. Totals over the run had shown nothing.

## What it showed
- **The whole handover is one core-second of work**, and it was done in 0.4 s. At 70% of closed-loop capacity the machine is only 15 to 25% idle, since
  smaller batches cost more for each request. So the work fitted easily into the 2 s that it may take, but not into the time that it took.
- **Requests stalled while cores were idle.** Each server had two threads, and a page of a scan took one of them for tens of milliseconds. Go has no priorities.
- **Skew tripled the cost of a request.** A server with a slow clock asked the old window, was redirected, and asked both windows, for every request until its own clock caught up.

## Steps
| Change | Disk | p99.9, ms | Longest, ms | Settled, s |
|---|---|---|---|---|
| At the start | ext4 | 247; 279 | 633; 585 | 1.7 |
| The change log's end in memory, a row cache, hedges that follow the usual wait, and a server takes an open window's start as its time | ext4 | 393; 127 | 805; 353 | 1.0; 0.5 |
| Four threads for each server | ext4 | 138 | 280 | 0.4 |
| Loops pause every 250 µs and share a quarter of a core; batches of 128 records; copies start slowly; `look-back` 2 s | tmpfs | 207 | 403 | 0.8 |
| The same with a tenth of a core | tmpfs | 64 | 209 | 1.2 |
| The busiest routes are pulled first, a gentler pacer, and plain clients stay off the victim | tmpfs | 31 | 72 | 0.8 |
| Pre-copy keeps up with the log unpaced | ext4 | 25 | 77 | 0.7 |
| No storm | tmpfs | 11 | 32 | |

**Making the handover faster did not help by itself.** The second row settles two or three times sooner, and has the same tail: the same work in a sharper burst.

**A pause must be a sleep.** `runtime.Gosched` was not tried, because the scheduler polls the network only when it has nothing to run, so a task that
yields and is ready again still keeps requests unread. Running the work on threads of low priority was rejected on reasoning too: they hold the owner's lock.

**Slowing the pull has a price,** since requests cost more until their route settles. With Zipf traffic a tenth of the routes have two thirds of the requests, so
those go first. A new owner has no history of a route's load. It needs none: the order in which routes get their first request under the new window is that order.

Part of the sixth row's gain is a change of definition. A killed process with a gigabyte of memory takes about 100 ms to close its sockets, and plain clients on it wait that long.
The goal is for plain clients on healthy servers, which `--avoid-victim` measures. The default demo still sends them to the victim.

## Mistakes on the way
- **Pacing what must be done anyway.** Pre-copy that follows the log was paced like a bulk copy. It fell behind, and the whole backlog arrived in the
  unpaced pull. A loan's hand-back showed it most (p99.9 294 ms).
- **Pacing twice.** The allowance for copies charged a scan's wall time, which now included the pauses of its own loops. Ten seconds of notice were
  no longer enough to copy ahead, and a loan took 3.0 s to settle.
- **The first pacer overshot.** It went from its slowest to unlimited in 1.5 s, and took 0.4 s to come back. Fetching bytes burst to a fifth of the machine.
  Now each step is a factor of 1.4, down three at a time and up one.
- **A cut-off server said that it was ready,** so the Go client went back to it again and again, with waits of over a second. The first fix then called a healthy idle
  server cut off when two others were dead, since a quiet server asks mostly those that do not answer. An independent review found that.

## What is left
A loan that replaces all three owners is the worst case, at 80 to 180 ms. Its borrowers have no old bytes, so every large read goes to another server; and its
lenders are planned owners from the start, so every write is stored six times for the whole loan. On a cluster where every route is lent at once, that
is more than the spare 30%.
