package wire

import (
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
)

//msgp:vartuple RouteLoss

// Census asks a member which of some blobs it has (rule D6). The answer is in Presence, in the same order.
type Census struct {
	Blobs []record.BlobID
	// Epochs has the epoch of each blob's group.
	Epochs []config.Epoch
	// Read has each piece read and checked, where the member would otherwise go by its index.
	Read bool
}

// Presence is what a member says of one blob.
type Presence uint8

// The kinds of presence.
const (
	Unsure  Presence = iota // it cannot answer under the epoch, or its disk does not work
	Present                 // it has a synced piece
	Lacking                 // under the epoch, it has none
)

// Mend asks a holder to fetch these blobs from the other members. OK says that it has tried them all.
type Mend struct{ Blobs []record.BlobID }

// Audit asks any server to check one page of a bucket's files. NotReady says that it is still at work, and the
// same request should be sent again.
type Audit struct {
	// ID names the page. It is random.
	ID     uint64
	Bucket record.BucketID
	// Spans select the routes whose first hash lies in one of them, so a split meanwhile loses no file. They are in order.
	Spans []record.Span
	// Config is the version that the spans were taken from.
	Config config.Version
	From   string
	Read   bool
	// Down are the servers that are not worth waiting for.
	Down []config.ServerID
}

// AuditPage answers an Audit.
type AuditPage struct {
	Checked int
	// Short files had a blob with fewer than three copies. No copy of some blob of an Unreachable one could be reached.
	Short, Lost, Unreachable []string
	// Next is the From of the next page, unless this is the Last.
	Next string
	Last bool
	// Returning says that a server has a piece of an Unreachable file, which it has yet to hand back to the holders.
	Returning bool `msg:",omitempty"`
}

// FileReport is what a server's report says of files as a whole.
type FileReport struct {
	Lost []RouteLoss `msg:",omitempty"`
	// Garbage is the size of the blobs that it has noted as replaced.
	Garbage int64 `msg:",omitempty"`
	// WantsAudit, if not zero, asks for an audit that begins at this cluster time or later. ReportReply.Audited says when one has.
	WantsAudit config.Time `msg:",omitempty"`
	// Stranded are the groups that cannot take back a live piece that it has. The code is zero unless that is a shard.
	Stranded []GroupCode `msg:",omitempty"`
}

// RouteLoss counts the files of a route that one owner's records mark as lost.
type RouteLoss struct {
	Route config.RouteID
	Files int64
}
