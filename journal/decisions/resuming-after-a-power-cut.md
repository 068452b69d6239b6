# Resuming after a power cut that one server does not survive

## The problem

Every machine of a site reboots, and one server stays dead. On f375ef6 all of that server's routes then refused for as long as anybody watched: a tenth of all routes, on 30 servers.
`status` said that the healthy servers were "catching up", and `salvage` printed "No route needs salvaging". The only way out was `salvage NAME --accept-data-loss`, which gives the server up for good, and asks the operator to accept a loss where there is almost certainly none.

The refusal itself is right. [The proof](../bugs/a-reboot-beside-a-dead-owner.md) shows that a rebooted disk cannot be told from one that went back a few seconds. So the decision has to come from outside. The faults were that nothing named the decision, and that the only command for it did far more than was needed.

## Options

| Option | Why not, or why |
|---|---|
| Point to `salvage` | It writes the dead server off. Its disk, which is usually fine, may then never count again. It also teaches operators to type `--accept-data-loss` as a routine. |
| Clear `Server.Doubted` for the rebooted servers | This was the first plan, and is one line in the config. Reading `owner/aside.go` ruled it out: records that are set aside wait on the same field, so an operator's word about one route would have let a server *drop* the backups of others. The word would also reach routes that never needed it. |
| A new state of a window, like `WrittenOff` | A third way for a window to find a quorum, which every pull would have to know. |
| **A vouch that reaches behind the doubt** | Chosen. A vouch is already for one server, one route and one boot. `Vouch.Resumed` makes `Config.Since` return the server's last known loss, where it returned its last doubt. No server code changed. |

So the word is as narrow as it can be. It covers only routes that are stopped, lapses at the server's next boot, and never covers a disk that is known to have gone back.
The price of that: if a server restarts in the second between `resume` and the route's settling, `status` asks for `resume` again.

`resume-after` makes the same call from the route's review. It counts from the last boot or death among the route's owners. Counting from the route's last change would have fired at once on a quiet route; the mutant `resume-at-once` keeps that mistake out.

## One function for what is stopped

`status`, `salvage` and `resume` each had, or would have had, their own idea of which routes refuse. `salvage` looked only at the servers that were *named*, and so took a dead server that nobody had named for a live one.
`routes.CountStopped` now sorts each route that the live servers cannot serve by the command that would free it. All three commands, the metric, the console and `wait` print from that.

## Prompt refusals

With two owners dead, each call waited its whole 20 s before its 503. Those calls also held their turns at the gate.
A server is now *gone* once the controller has called it down, and this server's own calls to it have gone unanswered, both for a second. A phase ends when a window that it needs has no quorum without the gone servers. So does the staging of a blob, if no group is left.

Either witness alone is wrong under one fault. With only the controller's word, a controller that is cut off from two owners makes every slow call fail. With only the server's own, a coordinator that is cut off for a few seconds fails calls that it used to ride out. Both are mutants.

The first version looked only when a phase reconsidered, after 50 ms. That passed in the simulator, and failed in one of six runs on nine real servers: a refusal took 9 s. The log showed `queue 7.145s, record 56ms`.
The gate had marked the bucket as one that floods, and ran its calls about one at a time. At 56 ms each, they came faster than they ended. A phase now looks before it waits at all.

The first refusal comes 1 s after the controller's verdict reaches the server, and later ones at once. The cost: two owners that both restart, and take over 2.5 s to do so, now cause 503s where calls used to wait.
Without a controller nothing is known to be down, and a call waits 20 s as before. So does a call to a route that waits for `resume`.
