# Renewals, vouches and clocks

The alternatives here were reasoned about, not measured. `internal/control/restart_test.go` holds the chosen behaviour.

**Opening a window at once.** A restarted server is useless until its renewal opens. Backdating the start by a margin fails twice: starts
never fall, so a renewal behind a window that is fixed but not open waits for it; and no margin covers a clock that has jumped. So a route has `Opened`,
a window that the config declares open. No rule trusts a clock, so opening early is safe. The price is that a restart can bring
a fixed boundary forward by up to 3 s on that server's routes. Vouching for the server meanwhile was the other choice, and it would lean on the disk check with no second fault to justify that.

The same field opens any window that is unsettled 6 s after it was fixed, by the monotonic clock. Otherwise a controller whose clock is an hour fast
would fix a start that holds the route, and every later window, for an hour.

**Bounding the chain.** Each boot of a crash-looping server adds a window to each of its routes. A hard limit leaves the route stuck: the server
needs one more renewal before anything can complete, and a lost disk cannot be vouched for. So after 16 renewals without a completion, the uptime needed for
the next doubles each time. In the test, 200 boots 3 s apart leave 19 windows, and the route completes when the loop ends.
No renewal is made while fewer than two owners are up, since it could not settle.

**As few vouches as possible.** A vouch is the one place where an imperfect disk check can lose a write, so each counts the ones before it.
One case goes past heartbeats: an owner that reports to the controller but that its peers cannot reach. A route unsettled for 10 s is taken as that.
The protocol's model vouches on false suspicions too, with an exact disk check.

**Completion ignores an owner that has restarted** since it reported, unless it is vouched for. The model allows completing there, but `wait --until complete`
tells an operator that there are three copies, and the disk that reported may be gone.
