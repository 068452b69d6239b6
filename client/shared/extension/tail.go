package extension

// SharedTail is the TailHeader of a reservation whose PUT or form may have a tail without OnceHeader, and may be chunked.
// All its attempts must have the same tail. In place of a token, that may have the date of the body's last byte.
const SharedTail = "shared"
