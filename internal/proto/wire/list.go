package wire

import "baton.example/baton/internal/proto/record"

// List asks for a server's first entries with a prefix, from a name on, in some routes of one bucket. Inline bodies and
// the parts of manifests are left out, and so are internal names unless the prefix is one.
// The reply has Entries and List, and More if it was cut short.
type List struct {
	Routes       []Under // in order of hash
	Prefix, From string
	Delimiter    string `msg:",omitempty"`
	// Limit bounds the live entries, and Files those of them that are in no folder.
	Limit, Files int
	// Tombstones asks for all of them. Otherwise long runs of them are left out.
	Tombstones bool `msg:",omitempty"`
	// Blobs asks for each file's, which are otherwise left out too.
	Blobs bool `msg:",omitempty"`
	// Markers has a key whose current version is a delete marker count as a live entry. A row that holds one always
	// does.
	Markers bool `msg:",omitempty"`
	// Bytes ends the answer once its names and headers have so many. Zero is ListBytes.
	Bytes int `msg:",omitempty"`
}

// ListBytes is the most that a List may ask for. A file's headers can take 20 KB.
const ListBytes = 1 << 20

// Shows reports whether a record is a live entry of the listing.
func (l *List) Shows(name string, r *record.Record) bool {
	return r.Live || r.IsMarker() && (l.Markers || record.Internal(name))
}

// FilesOnly reports whether the listing shows no delete marker, so that owners may hide those as they do tombstones.
func (l *List) FilesOnly() bool { return !l.Markers && !record.Internal(l.Prefix) }

// Passes returns the folder whose further entries an answer leaves out after this one, or "". One live file shows a folder.
func (l *List) Passes(e *record.Entry) string {
	if !l.Shows(e.Key.Name, &e.Record) {
		return ""
	}
	return record.Folder(e.Key.Name, l.Prefix, l.Delimiter)
}

// ListReply says what the entries in the answer to a List cover.
type ListReply struct {
	Routes []ScanVerdict // in the order of the request. Entries count only for routes whose Status is OK.
	Next   string        `msg:",omitempty"` // with More: the first name that the answer does not cover
	Hid    bool          `msg:",omitempty"` // tombstones or markers may have been left out
}
