// Package extension defines what Baton adds to S3. The front end and the routing client share it.
package extension

import (
	"net/http"
	"strconv"
	"time"

	"github.com/cespare/xxhash/v2"
)

const (
	// VersionHeader carries a file's version in responses.
	VersionHeader = "X-Baton-Version"
	// IfVersionHeader narrows a write's If-Match to the file with this VersionHeader, since two saves can share an ETag.
	// Beside If-Match or If-None-Match, it may also be the BatonSource of the key's current version in a listing, or NoVersion.
	IfVersionHeader = "Baton-If-Version"
	// StampHeader carries, in responses, the config version that last gave the key's route a window.
	// Routes whose Version is lower are out of date.
	StampHeader = "X-Baton-Routes"
	// ReservationHeader carries a token: in the response to ReserveParam, and then in every attempt of the write.
	ReservationHeader = "X-Baton-Reservation"
	// SignedAsHeader comes with a request for a reservation that bears the signature of the write itself. It has, in
	// the form of a query, what the write has and that request lacks: method, content-length and transfer-encoding.
	SignedAsHeader = "X-Baton-Signed-As"
	// RepeatableHeader comes instead of a token, for a write that needs none: an Abort, or a call on a bucket itself.
	// Its attempts share one TimeHeader.
	RepeatableHeader = "X-Baton-Repeatable"
	// MayRepeatHeader comes with the request for a Complete's reservation, if its client would take RepeatableHeader instead.
	// Its name lacks the usual start, since servers refuse a header of that kind which they do not know.
	MayRepeatHeader = "Baton-May-Repeat"
	// OnceHeader comes with a reservation that only one server will ever get. It then outlasts handovers.
	OnceHeader = "X-Baton-Once"
	// InDoubtHeader says that another attempt with the reservation may have taken effect, so that the write cannot start
	// afresh. The server then uses the reservation for as long as the owners take it.
	InDoubtHeader = "Baton-In-Doubt"
	// CallHeader has the same random text in all of one write's requests with ReserveParam. They are then not each other's rivals.
	CallHeader = "Baton-Call"
	// TailHeader comes with OnceHeader, if it came with the reservation. The body is then followed by TailBytes more, which Content-Length
	// counts and the signature does not. They are spaces, after a newer token if the client has one. That shows that it had not given up.
	// It comes with TimeHeader if it came with that date. The body may then be chunked, and the tail has a newer date.
	TailHeader = "X-Baton-Tail"
	// TailBytes is the length of what TailHeader announces.
	TailBytes = 512
	// TimeHeader has the cluster's time in Unix nanoseconds, in the responses to ReserveParam and ReadyPath. A write that has
	// no reservation sends it back, and so undoes nothing that began later. A cluster that gives none knows no OnceHeader either.
	TimeHeader = "X-Baton-Time"
	// TicketHeader is TicketWanted in a gateway's GET, and has a ticket in the response. With that, If-Match and a Range
	// within the response, the same key or one that reads routes may fetch those bytes again.
	TicketHeader = "Baton-Ticket"
	// FirstVersionHeader has the VersionHeader that a file had at first, if it has become current again since.
	FirstVersionHeader = "Baton-First-Version"
	// TicketWanted asks for a ticket.
	TicketWanted = "wanted"
	// TicketIfPublic asks for one only if the bucket's policy publishes the file.
	TicketIfPublic = "public"
	// TagsHeader has a read answer with the file's tags in X-Amz-Tagging, and a listing with each file's in BatonTags.
	TagsHeader = "Baton-Tags"
	// LeadBytes is how much of a body may be read before its caller is known. A form's fields end within it.
	LeadBytes = 32 << 10
	// StoppingHeader comes with the 503 at ReadyPath of a server that will still finish its requests.
	StoppingHeader = "X-Baton-Stopping"
	// AsideHeader comes with every answer of a server that is cut off or far slower than its peers.
	AsideHeader = "X-Baton-Aside"
	// TimingHeader asks for a Server-Timing header, which shares out the time until the answer began.
	TimingHeader = "Baton-Timing"
	// SourceSizeHeader comes with a copy's reservation, and has the size of the file that it reads.
	SourceSizeHeader = "X-Baton-Source-Size"
	// InLineHeader comes with a reservation if the write will wait behind others of its key, so that a late answer
	// says nothing about its server.
	InLineHeader = "X-Baton-In-Line"
	// PushHeader says, in the answer to a gateway's reservation, where the upload's blobs may be pushed.
	// In the answer to the upload it is PushesWasted if the server has had to send some itself.
	PushHeader = "Baton-Push"
	// PushesWasted is a value of PushHeader.
	PushesWasted = "wasted"
	// FinalHeader marks the refusal of an attempt if no other attempt with its reservation has taken effect either, and none can.
	FinalHeader = "X-Baton-Final"
	// SalvagedHeader comes with ListBuckets and with every 404, once a salvage has done without some records. Its value changes with each.
	// A file that was there under another value may have been lost rather than deleted.
	SalvagedHeader = "X-Baton-Salvaged"
	// OverloadHeader marks the 503 of a server that is shedding load.
	OverloadHeader = "Retry-After"
	// StatusExpired answers an attempt whose reservation is too old to use. That attempt stored nothing.
	StatusExpired = http.StatusGone

	// RoutesParam makes a GET of a bucket return its Routes.
	RoutesParam = "baton-routes"
	// UsageParam makes a GET of a bucket return what it holds, and its quota.
	UsageParam = "baton-usage"
	// ChangesParam makes a POST to the service run a pass of the change feed.
	ChangesParam = "baton-changes"
	// ResyncParam makes it list a page of a route that a pass has named.
	ResyncParam = "baton-resync"
	// ExportParam makes a GET of the service return the teams' buckets, rules and keys, for a backup.
	ExportParam = "baton-export"
	// ReserveParam makes a POST to a key reserve one write. It has that write's conditions, source and multipart parameters.
	// A POST to a bucket reserves the form that its body begins, or with DeleteParam the DeleteObjects that it holds.
	ReserveParam = "baton-reserve"
	// DeleteParam is S3's own, for DeleteObjects.
	DeleteParam = "delete"

	// ReadyPath answers 200, without authentication, on a server that is serving. No bucket can be named "-".
	ReadyPath = "/-/ready"
)

// InTime reports whether the client of a call that has waited for so long can be relied on not to have left unseen.
// It is the servers' own bound.
func InTime(waited time.Duration) bool { return waited < time.Second }

// AnnouncedBytes returns the least length that a request's body can have, or -1. Over TLS the SDKs send it in chunks,
// and give the length of its content in a header of their own.
func AnnouncedBytes(r *http.Request) int64 {
	if n, ok := ContentBytes(r); ok && r.ContentLength < 0 {
		return n
	}
	return r.ContentLength
}

// ContentBytes returns the length of a body without the framing of its chunks, if the request states one.
func ContentBytes(r *http.Request) (int64, bool) {
	stated := r.Header["X-Amz-Decoded-Content-Length"]
	if stated == nil {
		return 0, false
	}
	n, err := strconv.ParseInt(stated[0], 10, 64)
	return n, err == nil && n >= 0
}

// ConflictCode comes with the 409 of a conditional write that lost to a rival. It had no effect, and may be sent again.
const ConflictCode = "ConditionalRequestConflict"

// HoldHeader comes with the early 200 of a copy whose result has version ids. A stock client reads those only in the
// header, so a gateway should send it no early 200 for this long, such as "20s".
const HoldHeader = "X-Baton-Hold"

// ReadsTrailers reports whether a request is from the Go client or a gateway. After an early 200, they take the headers that
// depend on the outcome as trailers.
func ReadsTrailers(request http.Header) bool {
	return request[ClusterHeader] != nil || request[ReservationHeader] != nil
}

// LateStatus is part of an error document that follows an early 200, which only a reserved copy gets.
// It has the status that the error would have had, and says whether it would have had FinalHeader.
type LateStatus struct {
	Status int  `xml:"BatonStatus,omitempty"`
	Final  bool `xml:"BatonFinal,omitempty"`
}

// KeyHash places a key in its bucket's hash space. Stored data and clients depend on it, so it never changes.
func KeyHash(key string) uint64 { return xxhash.Sum64String(key) }

// RoutesFormat changes only when an older reader would misread Routes. Readers skip fields that they do not know.
const RoutesFormat = 1

// Routes is one bucket's part of one version of the config.
type Routes struct {
	Format  int     `json:"format"`
	Version uint64  `json:"version"`
	Routes  []Route `json:"routes"` // in order of From, starting at 0
	// Cluster is the value for ClusterHeader. AlwaysSaid means that every server answers with that header.
	Cluster    string `json:"cluster,omitempty"`
	AlwaysSaid bool   `json:"always_said,omitempty"`
	// PromotedFrom and Reign are as in SourceHeader and ReignHeader.
	PromotedFrom string `json:"promoted_from,omitempty"`
	Reign        uint32 `json:"reign,omitempty"`
}

// Route serves the key hashes from From up to the next route's.
type Route struct {
	From    uint64   `json:"from,string"`
	Windows []Window `json:"windows"` // from the settled one to the last fixed one; never empty
}

// Window lasts from Start to its successor's.
type Window struct {
	Number uint32    `json:"number"`
	Start  time.Time `json:"start"`
	Owners []string  `json:"owners"` // their S3 endpoints
}
