// Package access decides what a request's caller may do, on every pass and again before each change.
//
// Decide is the only judge of a key's rights, prefix and expiry. The front end asks it before any operation, and a Pass
// asks it again, since a request can outlast its key.
//
// # Revoked keys
//
// A server honours a key only if it has compared its config with another server's in the last 2 s. So one that was paused
// or cut off learns of a revocation before it answers. Servers that are cut off together would confirm each other, so it must
// also have heard from the controller, or from most servers, in the last 20 s. Every change checks this again at the gate.
package access
