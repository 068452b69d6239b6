package ext

import (
	"encoding/binary"
	"fmt"
	"net/http"
	"time"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/s3/sealed"
	"baton.example/baton/internal/s3/spec"
	"baton.example/baton/internal/s3/transport"
)

// A gateway has no right to any file, and a client's signature may expire while its download runs. So a download comes
// with a ticket. With that, a key that reads routes can fetch those same bytes from another server, and nothing else,
// for as long as the client could. So can the client's own key.

// ticketLife is that of the longest presigned URL.
const ticketLife = 7 * 24 * time.Hour

// Ticket is sealed as its terms, followed by the access key that began the download.
type Ticket struct {
	terms
	AccessKey string
}

// terms cover the bytes from First to Last, until a Unix time.
type terms struct{ First, Last, Until int64 }

func ticketScope(bucket record.BucketID, quotedETag string) string {
	return fmt.Sprintf("\xff%d %s", bucket, quotedETag) // no key has the first byte
}

func (t terms) covers(span spec.Range, now time.Time) bool {
	return !span.Suffix && t.First <= span.First && span.Last <= t.Last && now.Unix() <= t.Until
}

// Download is who fetches a file, and from where.
type Download struct {
	Bucket    *config.Bucket // may be nil
	AccessKey string
	Resumes   *Ticket // by which a gateway goes on with it, or nil
}

// GiveTicket adds a ticket to a download that has asked for one. The rest of a download gets its own sealed afresh,
// so that it outlasts a rotation of the cluster's secret.
func (s *Service) GiveTicket(x *transport.Exchange, d Download, etag string, offset, length int64) {
	t := Ticket{terms{offset, offset + length - 1, s.Now().Add(ticketLife).Unix()}, d.AccessKey}
	if d.Resumes != nil {
		t.Until, t.AccessKey = d.Resumes.Until, d.Resumes.AccessKey
	} else if x.R.Method != http.MethodGet || d.Bucket == nil || !wantsTicket(x, d.Bucket) {
		return
	}
	content, _ := binary.Append(nil, binary.BigEndian, t.terms) // it has a fixed size
	content = append(content, t.AccessKey...)
	x.Set(extension.TicketHeader, s.Keys.Seal(sealed.ForTicket, about(x, ticketScope(d.Bucket.ID, spec.Quoted(etag))), content))
}

func wantsTicket(x *transport.Exchange, b *config.Bucket) bool {
	wanted := x.Header(extension.TicketHeader)
	return wanted == extension.TicketWanted || wanted == extension.TicketIfPublic && b.Publishes(x.Key)
}

// TicketOf returns that of a GetObject, if its signer may use it and asks for nothing but bytes that it covers. Otherwise it is nil.
func (s *Service) TicketOf(x *transport.Exchange, d Download, signer *config.Key) *Ticket {
	if d.Bucket == nil || x.R.Header["If-Match"] == nil || x.R.Header["If-Range"] != nil {
		return nil
	}
	content, ok := s.Keys.Unseal(sealed.ForTicket, about(x, ticketScope(d.Bucket.ID, x.Header("If-Match"))), x.Header(extension.TicketHeader))
	var t terms
	n, decodeErr := binary.Decode(content, binary.BigEndian, &t)
	span, rangeErr := spec.ParseRange(x.Header("Range"))
	if covered := ok && decodeErr == nil && rangeErr == nil && t.covers(span, s.Now()); !covered {
		return nil
	}
	if own := d.AccessKey != "" && d.AccessKey == string(content[n:]); !own && !signer.ReadsRoutes {
		return nil
	}
	return &Ticket{t, string(content[n:])}
}
