// Package peers is how one server calls the others, itself included. It learns from every answer who is healthy,
// how far each server's log has come, and whether a newer config exists.
//
// # Slow servers
//
// A server keeps one record of how each other server has answered each kind of call. Queries, reads, writes and reclaiming
// all choose by it. A holder answers "busy" once 8 MiB are queued for a disk that is a second behind, and the writer tries
// another group.
//
// A query goes to the quickest owners that make up a quorum, and to the rest after three times the usual wait, or 5 ms. A
// connection that owes an answer and is silent for 1.6 s is dialled again. At most 64 MiB wait on a connection, and a
// process handles at most 8,192 of its peers' requests at once.
package peers
