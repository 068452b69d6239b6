package s3

import (
	"encoding/binary"
	"fmt"
	"net/http"
	"time"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/access"
)

// A gateway has no right to any file, and a client's signature may expire while its download runs. So a download comes
// with a ticket. With that, a key that reads routes can fetch those same bytes from another server, and nothing else,
// for as long as the client could. So can the client's own key.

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

// giveTicket adds a ticket to a download that has asked for one. The rest of a download gets its own sealed afresh,
// so that it outlasts a rotation of the cluster's secret.
func (q *request) giveTicket(etag string, offset, length int64) {
	t := ticket{terms{offset, offset + length - 1, q.Now().Add(ticketLife).Unix()}, q.claimed}
	if q.resumes != nil {
		t.Until, t.accessKey = q.resumes.Until, q.resumes.accessKey
	} else if q.r.Method != http.MethodGet || q.found == nil || !q.wantsTicket() {
		return
	}
	content, _ := binary.Append(nil, binary.BigEndian, t.terms) // it has a fixed size
	content = append(content, t.accessKey...)
	q.set(extension.TicketHeader, q.seal(forTicket, ticketScope(q.found.ID, quoted(etag)), content))
}

func (q *request) wantsTicket() bool {
	wanted := q.header(extension.TicketHeader)
	return wanted == extension.TicketWanted || wanted == extension.TicketIfPublic && q.found.Publishes(q.key)
}

// redeemTicket has a request judged as its ticket's holder would be now, if it asks for nothing but bytes that the ticket covers.
func (q *request) redeemTicket(op *operation) error {
	downloads := op.target == onKey && op.method == http.MethodGet && op.selector == ""
	if !downloads || q.found == nil || q.r.Header["If-Match"] == nil || q.r.Header["If-Range"] != nil {
		return nil
	}
	content, ok := q.unseal(forTicket, ticketScope(q.found.ID, q.header("If-Match")), q.header(extension.TicketHeader))
	var t terms
	n, decodeErr := binary.Decode(content, binary.BigEndian, &t)
	span, rangeErr := parseRange(q.header("Range"))
	if covered := ok && decodeErr == nil && rangeErr == nil && t.covers(span, q.Now()); !covered {
		return nil
	}
	if own := q.claimed != "" && q.claimed == string(content[n:]); !own && !q.access.ReadsRoutes {
		return nil
	}
	q.resumes = &ticket{t, string(content[n:])}
	holder, err := q.holderOf(q.resumes)
	if err == nil {
		q.access, q.caller.Key = holder, holder
	}
	return err
}

// holderOf returns the present rights of whoever began a download.
func (q *request) holderOf(t *ticket) (_ *config.Key, err error) {
	id, named := config.ParseKeyID(t.accessKey)
	reader := &config.Key{Grants: []config.Grant{{Bucket: q.found.ID, Right: config.Read}}}
	// A policy lets nobody name a version, but the ticket covers only bytes that its holder was given.
	public := q.query.Has(versionParam) && q.found.Publishes(q.key)
	switch {
	case t.accessKey == "" && public:
		return reader, nil
	case t.accessKey == "":
		return new(config.Key), nil // a stranger's
	case !named: // the root, which is never revoked
		return reader, nil
	}
	cfg := q.config
	if cfg.Version < id.Born && cfg.Key(id) == nil {
		if cfg, err = q.Backend.Latest(); err != nil {
			return nil, err
		}
	}
	key := cfg.Key(id)
	if key == nil || q.SecretOf[key.Secret] == nil {
		return nil, access.ErrRevoked
	}
	if public && !key.HasExpired(q.admitted) {
		return reader, nil
	}
	return key, nil
}
