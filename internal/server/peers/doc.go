// Package peers is how one server calls the others, itself included. It learns from every answer who is healthy,
// how far each server's log has come, and whether a newer config exists.
//
// # Slow servers
//
// A server keeps one record of how each other server has answered each kind of call. Queries, reads, writes and reclaiming
// all choose by it. A server whose window is full is unfit (window.go): a query asks the third owner, and a blob takes another group.
//
// A query goes to the quickest owners that make up a quorum, and to the rest once an answer is later than usual, by 5 ms at least. A
// connection that owes an answer and is silent for 1.6 s is dialled again. At most 64 MiB wait on a connection, and a
// process handles at most 8,192 of its peers' requests at once.
//
// Only useful answers show that a server is quick. A refusal adds to its expected wait, however soon it came.
//
// # A server that is the sick one
//
// CheckUp measures this server's lag: how late it wakes, how long its nearest neighbours take to answer, and what
// share of the routes has no quorum that answers. A query that has just been answered quickly saves the ping. Every message tells the lag. A server whose lag is far above the median
// of its peers' steps aside (aside.go). That only steers clients. Requests are refused by OutOfReach alone, which goes
// by how long this server has been running without an answer from the owners.
package peers
