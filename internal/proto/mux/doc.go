// Package mux carries many calls of a gateway over one connection to a server's S3 port (rule G1).
// docs/internals/gateway.md has the rule, and journal/decisions/shared-connections.md the handshake and the reasons.
//
// A call is one message from the gateway, and a stream of bytes in answer. The message's kind says what both mean.
// It is an HTTP request with no body, or a call to the server's holder.
//
//	frame.go, outbox.go    the frames, and the order in which they leave
//	client.go, call.go     the gateway's end: credit, cancellation, and notice of a silent server
//	server.go, stream.go   the server's end, where each answer is a net.Conn with deadlines of its own
//	http*.go               HTTP requests and responses as calls
//	passes.go              the passes of a download, and their receipts
//	holder.go              calls that bear a pass
//	push.go                blobs that a holder may be ordered to store, which are no calls
//	proof.go               what a gateway signs in the handshake
package mux
