// Package rpc carries wire messages between processes that share a secret.
//
// # Connections
//
// A client dials an address when it first calls it, and all its calls share that connection. Small calls get a second
// one while bulk calls crowd the first (peer.go), and its packets leave the machine first.
// A connection closes when it is idle, and never while a call waits.
// Calls to a silent peer fail after silentTicks, but the connection stays while the peer's machine acknowledges.
// So an overload causes no handshakes.
//
// # The handshake
//
// A connection begins with mutual TLS 1.3. Inside it each end sends the bytes "baton", then the oldest and the newest
// format.Level that it speaks, each a uint32. Frames follow, inside TLS too.
//
// # Frames
//
//	call id: uint64 | message length: uint32 | payload length: uint32 | msgp message | payload
//
// Numbers are big-endian.
//
// A reply repeats its request's id, and replies come in any order. A server also sends frames with no message: with
// id 0 to show that it is alive, and with a call's id to say that it dropped the reply.
package rpc
