package s3

import (
	"encoding/binary"
	"fmt"
	"net/http"
	"time"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
)

// A gateway has no right to any file, and a client's signature may expire while its download runs. So a download comes
// with a ticket. With that, a key that reads routes can fetch those same bytes from another server, and no others.

// ticketLife is that of the longest presigned URL.
const ticketLife = 7 * 24 * time.Hour

// ticket is sealed as its terms, followed by the access key that began the download.
type ticket struct {
	terms
	accessKey string
}

// terms cover the bytes from First to Last, until a Unix time.
type terms struct{ First, Last, Until int64 }

func ticketScope(bucket record.BucketID, quotedETag string) string {
	return fmt.Sprintf("\xff%d %s", bucket, quotedETag) // no key has the first byte
}

func (t terms) covers(span byteRange, now time.Time) bool {
	return !span.suffix && t.First <= span.first && span.last <= t.Last && now.Unix() <= t.Until
}

// giveTicket adds a ticket to a download that has asked for one.
func (q *request) giveTicket(etag string, offset, length int64) {
	if q.header(extension.TicketHeader) != extension.TicketWanted || q.r.Method != http.MethodGet || q.found == nil {
		return
	}
	t := terms{offset, offset + length - 1, q.Now().Add(ticketLife).Unix()}
	content, _ := binary.Append(nil, binary.BigEndian, t) // it has a fixed size
	content = append(content, q.claimed...)
	q.set(extension.TicketHeader, q.seal(forTicket, ticketScope(q.found.ID, quoted(etag)), content))
}

// redeemTicket lets a request read its bucket, if it asks for nothing but bytes that its ticket covers.
func (q *request) redeemTicket(op *operation) {
	downloads := op.target == onKey && op.method == http.MethodGet && op.selector == ""
	if !q.access.ReadsRoutes || !downloads || q.found == nil || q.r.Header["If-Range"] != nil {
		return
	}
	content, ok := q.unseal(forTicket, ticketScope(q.found.ID, q.header("If-Match")), q.header(extension.TicketHeader))
	var t terms
	n, err := binary.Decode(content, binary.BigEndian, &t)
	if err != nil || !ok {
		return
	}
	if span, err := parseRange(q.header("Range")); err == nil && t.covers(span, q.Now()) {
		q.resumes = &ticket{t, string(content[n:])}
		q.access = new(*q.access)
		q.access.Grants = []config.Grant{{Bucket: q.found.ID, Right: config.Read}}
		q.caller.Key = q.access
	}
}
