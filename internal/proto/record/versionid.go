package record

import (
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
)

//msgp:ignore VersionRef

// VersionRef names a version as clients do: by its id, or as null. The zero VersionRef names none.
type VersionRef struct {
	ID   Ballot
	Null bool
}

const nullText = "null"

// IsZero reports whether v names no version.
func (v VersionRef) IsZero() bool { return v == VersionRef{} }

// String is S3's version id.
func (v VersionRef) String() string {
	switch {
	case v.Null:
		return nullText
	case v.IsZero():
		return ""
	}
	return hex.EncodeToString(v.ID.bytes())
}

// ParseVersionRef undoes String, for any version.
func ParseVersionRef(text string) (v VersionRef, ok bool) {
	if text == nullText {
		return VersionRef{Null: true}, true
	}
	raw, err := hex.DecodeString(text)
	if err != nil || len(raw) != binary.Size(v.ID) {
		return v, false
	}
	_, err = binary.Decode(raw, binary.BigEndian, &v.ID)
	return v, err == nil && !v.IsZero()
}

// Resolve returns the id that a request means under this head (rule V8).
func (h History) Resolve(v VersionRef) Ballot {
	if v.Null {
		return h.Null
	}
	return v.ID
}

// Ref undoes Resolve.
func (h History) Ref(id Ballot) VersionRef {
	if id == h.Null {
		return VersionRef{Null: true}
	}
	return VersionRef{ID: id}
}

// Version names a head's current version. It is zero for a record from before versioning.
func (r *Record) Version() (none VersionRef) {
	if r.History == nil {
		return none
	}
	return r.History.RefOf(r)
}

// RefOf names one of this head's versions for clients.
func (h History) RefOf(version *Record) VersionRef {
	if ref := h.Ref(version.VersionID()); ref.Null {
		return ref
	}
	return VersionRef{ID: version.ShownID()}
}

// ShownID is VersionID, except that a standby's copy shows its source's (rule S7).
func (r *Record) ShownID() Ballot {
	if r.From != nil && r.HasVersion() {
		return r.From.Origin
	}
	return r.VersionID()
}

// bytes sorts as ballots do.
func (v Ballot) bytes() []byte {
	b := binary.BigEndian.AppendUint32(make([]byte, 0, 24), uint32(v.Window))
	b = binary.BigEndian.AppendUint64(b, v.Counter)
	b = binary.BigEndian.AppendUint64(b, uint64(v.Write))
	return binary.BigEndian.AppendUint32(b, v.Attempt)
}

// rowDigits falls, so that rows sort newest first. No character of UTF-8 starts with one of its bytes, so a
// listing finds no delimiter in an id.
var rowDigits = base64.NewEncoding("" +
	"\xbf\xbe\xbd\xbc\xbb\xba\xb9\xb8\xb7\xb6\xb5\xb4\xb3\xb2\xb1\xb0" +
	"\xaf\xae\xad\xac\xab\xaa\xa9\xa8\xa7\xa6\xa5\xa4\xa3\xa2\xa1\xa0" +
	"\x9f\x9e\x9d\x9c\x9b\x9a\x99\x98\x97\x96\x95\x94\x93\x92\x91\x90" +
	"\x8f\x8e\x8d\x8c\x8b\x8a\x89\x88\x87\x86\x85\x84\x83\x82\x81\x80")

// RowsPrefix starts the names of the rows whose files have a prefix. Rows sort as their files do.
func RowsPrefix(prefix string) string { return rowMark + escape(prefix) }

// RowsOf starts the names of one file's rows.
func RowsOf(file string) string { return RowsPrefix(file) + endOfFile }

// Row returns the key of the row of one of a file's versions.
func (k Key) Row(id Ballot) Key {
	return Key{k.Bucket, RowsOf(k.Name) + rowDigits.EncodeToString(id.bytes())}
}

// Version is zero unless the name is a row's.
func (n Name) Version() (v VersionRef) {
	raw, _ := rowDigits.DecodeString(n.rowID)          // what is malformed is too short
	_, _ = binary.Decode(raw, binary.BigEndian, &v.ID) // and that leaves the id zero
	return v
}

// IsRow reports whether a name is that of a version's row.
func IsRow(name string) bool { return KindOf(name) == RowName }

// OfBytes returns the key under which a record's blobs are stored. A row's are its file's.
func (k Key) OfBytes() Key {
	if IsRow(k.Name) {
		k.Name = ParseName(k.Name).File
	}
	return k
}
