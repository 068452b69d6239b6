package sim

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"baton.example/baton/internal/check/history"
	"baton.example/baton/internal/check/s3test"
	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/blob"
	"baton.example/baton/internal/server/coord"
	"baton.example/baton/internal/server/object"
	"baton.example/baton/internal/server/upload"
)

// multipart is a multipart upload. Its parts, in order, hold the bytes of one put.
type multipart struct {
	record.Upload
	key     *key
	content history.Value
	parts   []*part
	// completes are its Completes. Each is a put of its own, as any retry by a plain S3 client is.
	completes          []*call
	completed, aborted bool
}

type part struct {
	offset, size int64
	// unsure is set if a draft of the part went unanswered, and so may land on top of it. Complete then names its ETag.
	unsure bool
}

const draftETag = "draft"

var errDraft = errors.New("a draft is the latest part")

func (u *multipart) String() string { return fmt.Sprintf("upload %v to %v", u.content, u.key.Key) }

// step makes one request of an upload on any server, and again if it fails. An upload whose server dies is abandoned.
func (s *sim) step(u *multipart, what string, request func(*node, *session) error, next func()) {
	n := s.coordinator(nil)
	if n == nil {
		return
	}
	s.on(n, func(co *session) {
		err := request(n, co)
		s.Logf("%s: %v: %s: %v", n.name, u, what, err)
		if err == nil {
			next()
		} else if !errors.Is(err, upload.ErrNoSuchUpload) {
			s.during(retryAfter, func() { s.step(u, what, request, next) })
		}
	})
}

// beginUpload creates an upload and sends its parts, all at once and some after a draft. Then it calls sent.
func (s *sim) beginUpload(k *key, sent func(*multipart)) {
	u := &multipart{key: k, content: history.Value(1<<20 + len(s.uploads)), Upload: record.Upload{File: k.Name}}
	s.uploads = append(s.uploads, u)
	for offset := int64(0); len(u.parts) == 0 || s.Chance(0.5); offset += u.parts[len(u.parts)-1].size {
		p := &part{offset: offset, size: s.Int64N(world.Pick[int64](s.World, 1, 100, 100, 100, 2*record.InlineLimit))}
		if s.storming && s.Chance(s.pLarge) {
			p.size += record.MaxBlobSize
		}
		u.parts = append(u.parts, p)
	}
	left := len(u.parts)
	s.step(u, "create", func(_ *node, co *session) (err error) {
		u.ID, err = co.CreateUpload(k.Bucket, k.Name, nil, nil)
		return err
	}, func() {
		for i := range u.parts {
			send := func() {
				s.sendPart(u, i, false, func() {
					left--
					if left == 0 {
						sent(u)
					}
				})
			}
			if s.Chance(0.3) {
				s.sendPart(u, i, true, send)
			} else {
				send()
			}
		}
	})
}

func (s *sim) sendPart(u *multipart, i int, draft bool, next func()) {
	p := u.parts[i]
	s.step(u, fmt.Sprintf("part %d, draft %v", i+1, draft), func(n *node, co *session) error {
		b, meta := &body{value: u.content, offset: p.offset, size: p.offset + p.size, rt: n.process}, record.Meta{}
		if draft {
			b.value, meta.ETag = history.Garbled, draftETag
		}
		if s.storming && s.Chance(s.pSlowUpload) {
			b.stall = s.Between(0, s.long)
		}
		err := s3test.WritePart(co, u.key.Bucket, u.Upload, uint16(i+1), s.push(co, object.Write{Body: b, Size: p.size}), meta)
		p.unsure = p.unsure || draft && errors.Is(err, coord.ErrIndeterminate)
		return err
	}, next)
}

// endUpload sends Completes and Aborts that race with each other, or none, which leaves the upload to expire.
func (s *sim) endUpload(u *multipart, within time.Duration) {
	at := s.Between(0, within)
	later := func(request func(*node, *multipart)) {
		s.during(at+world.Pick(s.World, 0, s.UpTo(20*s.syncTime), s.UpTo(s.long)), func() {
			if n := s.coordinator(nil); n != nil {
				request(n, u)
			}
		})
	}
	for range world.Pick(s.World, 0, 1, 1, 2, 3) {
		later(s.complete)
	}
	for range world.Pick(s.World, 0, 0, 1, 2) {
		later(s.abort)
	}
}

// assemble checks that the store still has every part that it acknowledged, and of each number the one that was sent last.
func (s *sim) assemble(u *multipart, stored []upload.Part) (parts []record.Part, err error) {
	if len(stored) != len(u.parts) {
		s.failf(Uploads, "%v has %d of its %d parts", u, len(stored), len(u.parts))
		return nil, errDraft
	}
	for i, p := range stored {
		if p.Meta.ETag == draftETag {
			err = errDraft
			s.failf(Uploads, "%v: the draft of part %d counts, though the part was sent after it", u, i+1)
		}
		parts = append(parts, p.Part)
	}
	return parts, err
}

func (s *sim) complete(n *node, u *multipart) {
	if !s.mayWrite(u.key) {
		return
	}
	c, process, last := s.newWrite(u.key, false, s.Chance(s.pConditional)), n.process, u.parts[len(u.parts)-1]
	c.content, c.size, c.writers = u.content, last.offset+last.size, []*node{n}
	u.completes = append(u.completes, c)
	req := upload.Completion{
		Bucket: u.key.Bucket, Upload: u.Upload, ETag: "assembled", If: s.condition(c),
		Assemble: func(_ []record.Header, stored []upload.Part) ([]record.Part, record.Meta, error) {
			parts, err := s.assemble(u, stored)
			return parts, record.Meta{ETag: "assembled", Headers: []record.Header{{Value: etag(c.Value)}}}, err
		},
		Abandoned: func() bool {
			s.doze(process)
			return s.storming && s.Chance(0.15) // so that claims are given back, some while a rival is at work
		},
	}
	req.PartETags = upload.PartETags{}
	for i, p := range u.parts {
		if p.unsure {
			req.PartETags[uint16(i+1)] = ""
		}
	}
	s.on(n, func(co *session) {
		s.Logf("%s: complete %v as %v", n.name, u, writeText{c})
		bucket, began := s.bucketID(u.key), s.Steps()
		file, err := co.Complete(req)
		s.Logf("%s: complete %v as %v: %v, error %v", n.name, u, writeText{c}, recordText{&file}, err)
		if err != nil {
			s.answerWrite(c, record.Ballot{}, err)
			return
		}
		u.completed = true
		if file.Origin.IsZero() { // a concurrent write has replaced it unseen
			s.answerWrite(c, file.Origin, nil)
			return
		}
		if file.Manifest == nil { // another attempt wrote the file, and it has been replaced
			s.answer(c, history.Refused, record.Ballot{})
			return
		}
		if s.putOf(&file) == c {
			s.noteFormer(c, n.id, process)
			s.wroteVersion(c, cmp.Or(file.VersionID(), file.Origin), file.Version())
			s.checkSynced(c, bucket, file.Origin, began)
			s.reach(uploadCompleted)
		} else { // another attempt wrote the file, and this one has only read it
			c.Kind, c.Condition, c.Value = history.Head, history.Always, s.valueOf(&file)
			s.reach(completedTwice)
		}
		s.answer(c, history.OK, file.Origin)
		s.acknowledged(u.key, bucket, file.Origin)
	})
}

func (s *sim) abort(n *node, u *multipart) {
	s.on(n, func(co *session) {
		s.Logf("%s: abort %v", n.name, u)
		err := co.Abort(u.key.Bucket, u.Upload)
		s.Logf("%s: abort %v: %v", n.name, u, err)
		s.reachIf(uploadAborted, err == nil)
		s.reachIf(abortLost, errors.Is(err, upload.ErrNoSuchUpload) && u.completed)
		u.aborted = u.aborted || err == nil
	})
}

// checkUploads checks that each upload was completed or aborted, and never both. It also tells the history that no Complete of
// an aborted one may show.
func (s *sim) checkUploads() error {
	for _, u := range s.uploads {
		if u.aborted && u.completed {
			return fmt.Errorf("%w: %v was both completed and aborted", Uploads, u)
		}
		for _, c := range u.completes {
			if u.aborted && c.Outcome == history.Unknown {
				c.Outcome, c.End = history.Refused, s.clock()
			}
		}
	}
	return nil
}

// sweepUploads lists the uploads after the faults. It aborts those that a jump of the clock has put off expiring.
func (p *prober) sweepUploads() {
	for _, bucket := range p.buckets() {
		p.insist("a listing of uploads", func(n *node, done then) {
			p.on(n, func(co *session) {
				// One that is aborted while the listing runs may be in it.
				aborted := slices.DeleteFunc(slices.Clone(p.uploads), func(u *multipart) bool { return !u.aborted })
				open, err := co.Uploads(bucket, "", record.Upload{}, math.MaxUint16)
				for _, o := range open {
					if slices.ContainsFunc(aborted, func(u *multipart) bool { return u.Upload == o.Upload }) {
						p.failf(Uploads, "an aborted upload to %s is listed", o.File)
					} else if o.ID.Created().After(p.Now()) || p.renewedAhead(bucket, o.Upload) {
						p.on(n, func(co *session) { _ = co.Abort(bucket, o.Upload) }) // if it fails, tidy does
					}
				}
				p.reachIf(uploadLeft, len(open) > 0)
				done(err == nil || errors.Is(err, coord.ErrNoSuchBucket))
			})
		}, func() {})
	}
	p.finish()
}

// renewedAhead reports whether a coordinator whose own clock had jumped has dated an upload's renewal in the future.
func (s *sim) renewedAhead(bucket string, u record.Upload) bool {
	b := s.config.BucketNamed(bucket)
	return s.ownClocks && b != nil && slices.ContainsFunc(s.nodes, func(n *node) bool {
		if n.store == nil {
			return false
		}
		state := s.recordOf(n.store, record.Key{Bucket: b.ID, Name: u.Name()})
		return state.Live && !u.ID.Abandoned(&state, s.Now(), time.Nanosecond)
	})
}

// copy writes one key's bytes to another, as the S3 front end does: a read, and then a write of what it brought.
func (s *sim) copy(n *node, from, to *key) {
	read, process := s.newCall(from, history.Get), n.process
	s.on(n, func(co *session) {
		file, err := s3test.Read(co, from.Bucket, from.Name, s3test.Whole)
		if err != nil {
			return
		}
		read.Value = s.valueOf(&file.Record)
		s.answer(read, history.OK, file.Origin)
		var copied bytes.Buffer
		s.doze(process)
		if file.Body != nil {
			_, err = file.Body.SendTo(blob.Into(&copied))
		}
		if err == nil && read.Value != history.Garbled && s.storming && s.mayWrite(to) && n.serving() {
			c := s.newWrite(to, false, false)
			c.content, c.size, c.source = s.contentOf(read.Value), file.Size, &copied
			s.write(n, c, func(ok bool) { s.reachIf(fileCopied, ok && file.Manifest != nil) })
		}
	})
}
