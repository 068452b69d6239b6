package extension

// SharedTail is the TailHeader of a reservation whose PUT or form may have a tail without OnceHeader, and may be chunked.
// All its attempts must have the same tail. In place of a token, that may have the date of the body's last byte.
const SharedTail = "shared"

// PlacedHeader says that an upload's reservation, or else its tail, accounts for its last byte, however long this sending
// takes. That byte has reached a gateway, or a server in an earlier sending. Older servers ignore this name.
const PlacedHeader = "Baton-Placed"
