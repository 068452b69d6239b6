# What the console may call healthy

The verdict was a list of known faults with "Healthy" at its end. So it said that with waits of 10 s, with no server up, with a control member dead, and for 30 s after the console had hung.

Adding those four faults would have left the next one out. The verdict now also goes by what clients get, whatever the cause: any 5xx in the last 10 s, or a p99 of 1 s, rules "Healthy" out.
Both limits are guesses. An upload's wait includes sending its body, so a cluster with many slow uploads will be called slow.

**The console asks the processes itself.** The controller could have reported its fellow members, but the question matters most when there is no controller.
So the console probes each member in `cluster.json`. With no controller it also pings the servers that it last knew of, and says how many answer. It used to assert that they went on serving.

**The last hour lives in the console.** In the controller it would be lost at each election, which is when it is wanted. The price is that the console asks for an overview even with no page open,
every 1 to 5 s by what the last one cost. A restart of the console loses the hour.

**Sessions are now a list.** They were signed tokens, which need no state but cannot be ended. A list of revoked tokens beside the signatures would have been two mechanisms, so the signatures went.

A move from one server to another leaves out the routes that both own. That is documented for `baton move`, so it stays, and the console says so before and after. To empty a server it now offers a drain.

While this was written, the watcher was stopped by mistake as soon as it had started. The test with a scripted controller passed, because it starts its own. The two tests on real processes failed.
