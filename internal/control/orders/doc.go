// Package orders carries out the operator's commands that change the config.
//
// # Moves and cancelling
//
// A move applies to the owners that the route will have once its pending plans have run. --to skips routes that the server
// owns already. A loan of all three owners stores each new record six times while it lasts.
//
// baton cancel PLAN removes what is still only planned. What is already fixed is handed back 3 s later, and slots go back
// too. Cancelling twice changes nothing. Nothing is handed back to a drained server, so of two drains of one server,
// cancel the later first. The cluster remembers every pending plan and the last 256.
//
// # Rebalancing
//
// It evens servers out to within about 1.5%, and relieves one that takes over 1.25 times its share of requests. It skips
// routes with a pending plan.
//
// # When servers lack room
//
// A server's room is its free space, less its reserve and what planned moves will bring it. A route needs room for its
// records on the first disk, and a slot for its pieces on any. If a zone has no room for the slots of a drained or dead
// server, the rest go to another zone.
//
// If no server has room:
//
//   - A new bucket: It takes one full owner at most, and is refused otherwise.
//   - move, drain: The order is refused, and says what is lacking. A loan needs only a server that is not full.
//   - split: The halves stay where they are.
//   - rebalance: It fills no server past 85% of its room. It says so if it can move nothing off a full server.
//   - A replacement, a redeploy, a plan whose servers have since filled up: It waits for room.
package orders
