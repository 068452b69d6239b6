package extension

// SharedTail is the TailHeader of a reservation whose PUT or form may have a tail without OnceHeader, and may be chunked.
// All its attempts must have the same tail. In place of a token, that may have the date of the body's last byte.
const SharedTail = "shared"

// SharedTailHeader announces such a tail, as TailHeader does the others. A gateway that gets no reservation may
// add a tail of its own, which then comes last. The request for a reservation has no tail, but may bear the write's header.
const SharedTailHeader = "Baton-Shared-Tail"

// PlacedHeader says that an upload's reservation, or else its tail, accounts for its last byte, however long this sending
// takes. That byte has reached a gateway, or a server in an earlier sending. It also comes with the request
// for a tail's token.
const PlacedHeader = "Baton-Placed"

// SoleHeader marks the write of a client that weighs the answer against its other attempts, and sends the write again
// without this header if any of those is in doubt. So the server may answer as if there were none, and then
// sends this header back, with a value that is the same for the same refusals.
// In the reservation of a DeleteObjects, it says that the client knows this header.
// Beside OnceHeader it says that a client which is left in doubt waits as after a write
// with TimeHeader, from its tail on.
const SoleHeader = "Baton-Sole"
