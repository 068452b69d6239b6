package record

//msgp:vartuple Note

// Note says that some blobs of one key may be garbage. A server keeps it until they are known to be live, or every member
// of their groups has dropped them. It does not depend on who owns the key, so any server can see it through.
type Note struct {
	State NoteState
	Key   Key
	Blobs []BlobID // never empty
	// Origin is that of the version which named the blobs. Only a Displaced note has one.
	Origin Ballot
	// Bytes is the size of one copy of the blobs, or zero if that is not known. Nothing is dropped by it.
	Bytes int64
}

// NoteState is what is known of a note's blobs.
type NoteState uint8

// The states. Displaced becomes Dead, and Untested becomes Swept and then Dead.
const (
	Displaced NoteState = iota // on one owner, a higher record has taken the place of theirs
	Untested                   // the sweep came to them, and could not decide
	Swept                      // the sweep has found them dead, and a download may still be reading them
	Dead                       // nothing is left but to drop them, so the note has no Key
)
