// Package rpc carries wire messages between processes that share a secret.
//
// # Connections
//
// A client dials an address when it first calls it, and all its calls share that connection. Small calls get a second
// one while bulk calls crowd the first (peer.go). A connection closes when it is idle, and never while a call waits.
// Calls to a silent peer fail after silentTicks, but the connection stays while the peer's machine acknowledges.
// So an overload causes no handshakes.
//
// # The handshake
//
// A connection begins with mutual TLS 1.3. Inside it each end sends the bytes "baton", then the oldest and the newest
// format.Level that it speaks, each a uint32. If both ends offered the protocol sealedProtocol, TLS has then done its
// job, and frames follow on the bare socket under keys that were exported from it (seal.go). Otherwise the peer is of
// format 4, and frames follow inside TLS with no tags.
//
// # Frames
//
//	call id: uint64 | message length: uint32 | payload length: uint32 | tag | msgp message | tag | payload | tag
//
// Numbers are big-endian. Each of the three parts is sealed by itself, and an empty part has no tag. So a length is
// authentic before any memory is taken for it, and a payload is opened in the buffer in which it then lives.
//
// A reply repeats its request's id, and replies come in any order. A server also sends frames with no message: with
// id 0 to show that it is alive, and with a call's id to say that it dropped the reply.
package rpc
