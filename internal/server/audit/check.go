package audit

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/server/blob"
	"baton.example/baton/internal/server/coord"
	"baton.example/baton/internal/server/object"
	"baton.example/baton/internal/sys/env"
)

const (
	auditPageFiles = 512
	// auditReaders is how many records one page reads at a time.
	auditReaders = 8
	// thirdCopyTime is how long a new file is left to get its third copy, which follows the acknowledgement.
	thirdCopyTime = time.Second
)

// auditedFile is one file's way through an audit.
type auditedFile struct {
	record.Entry
	extents []blob.Extent
	counts  []blob.Count
	// nowhere says that a blob or a part of it has passed the first half of rule D6.
	nowhere bool
	finding finding
	err     error
}

type finding uint8

const (
	foundWhole finding = iota // or replaced meanwhile
	foundShort
	foundUnreachable
	foundLost
)

// auditPage is the work on one page.
type auditPage struct {
	*object.Service
	locator object.Locator
	rt      env.Runtime
	wire.AuditPage
	census    *blob.Census
	abandoned func() bool
}

// checkPage checks a page of files against what their holders have. It has short ones repaired, and marks those that are lost.
// The files come from a listing, so handovers and missing owners hide none.
func checkPage(s *object.Service, q *wire.Audit, abandoned func() bool) (*wire.AuditPage, error) {
	a := &auditPage{Service: s, locator: s.Locator(s.Records), rt: s.Records.Runtime, abandoned: abandoned}
	a.census = &blob.Census{Client: s.Blobs, Read: q.Read, Silent: slices.Clone(q.Down), Rest: a.rest}
	began := a.rt.Elapsed()
	page, err := a.list(q)
	if err == nil {
		a.Next, a.Last = page.Next, page.Last
		a.rest(a.rt.Elapsed() - began)
		err = a.checkAll(q.Bucket, page.Files)
	}
	if errors.Is(err, coord.ErrNoSuchBucket) {
		return &wire.AuditPage{Last: true}, nil
	}
	return &a.AuditPage, err
}

// list goes through a bucket's files, and then through its noncurrent versions.
func (a *auditPage) list(q *wire.Audit) (coord.Page, error) {
	selection := coord.Selection{From: q.From, Limit: auditPageFiles, Spans: q.Spans, Abandoned: a.abandoned}
	if record.IsRow(q.From) {
		selection.Prefix = record.RowsPrefix("")
	}
	page, err := a.Records.ListBlobs(q.Bucket, selection)
	page.Files = slices.DeleteFunc(page.Files, func(f coord.Listed) bool { return f.Record.IsMarker() })
	b := a.Config().Bucket(q.Bucket)
	if page.Last && selection.Prefix == "" && b != nil && b.Versioning != record.Unversioned {
		page.Next, page.Last = record.RowsPrefix(""), false
	}
	return page, err
}

func (a *auditPage) rest(worked time.Duration) bool {
	if pause := a.Records.Peers.Pacer.Rest(worked); pause > 0 {
		env.Sleep(a.rt, pause)
	}
	return !a.abandoned()
}

// checkAll takes the files in batches, so that few large ones are in memory at a time.
func (a *auditPage) checkAll(bucket record.BucketID, files []coord.Listed) error {
	for len(files) > 0 {
		var batch []*auditedFile
		for blobs := int64(0); len(files) > 0 && blobs < blob.CensusBlobs; files = files[1:] {
			batch = append(batch, &auditedFile{Entry: record.Entry{Key: record.Key{Bucket: bucket, Name: files[0].Name}, Record: files[0].Record}})
			blobs += 1 + files[0].Record.Size/record.MaxBlobSize
		}
		if err := a.check(batch); err != nil {
			return err
		}
	}
	return nil
}

func (a *auditPage) check(files []*auditedFile) error {
	began := a.rt.Elapsed()
	if err := a.each(files, a.findBlobs); err != nil {
		return err
	}
	if a.census.Read {
		a.rest(a.rt.Elapsed() - began)
	}
	a.count(files)
	if a.abandoned() {
		return coord.ErrAbandoned
	}
	if err := cmp.Or(a.findNowhere(files), a.each(files, a.judge)); err != nil {
		return err
	}
	var extents []blob.Extent
	var counts []blob.Count
	for _, f := range files {
		a.Checked++
		switch f.finding {
		case foundWhole:
			continue
		case foundShort:
			a.Short = append(a.Short, f.Key.Name)
		case foundUnreachable:
			a.Unreachable = append(a.Unreachable, f.Key.Name)
		case foundLost:
			a.Lost = append(a.Lost, f.Key.Name)
		}
		extents, counts = append(extents, f.extents...), append(counts, f.counts...)
	}
	a.census.Mend(extents, counts)
	return nil
}

func (a *auditPage) each(files []*auditedFile, step func(*auditedFile) error) (err error) {
	env.Each(a.rt, files, auditReaders, func(f *auditedFile) { f.err = step(f) })
	for _, f := range files {
		err = cmp.Or(err, f.err)
	}
	return err
}

func (a *auditPage) findBlobs(f *auditedFile) (err error) {
	if f.Record.Manifest != nil { // a listing leaves out its parts
		if f.Record, err = a.Records.Confirmed(f.Key, object.RecordTimeout); err != nil {
			return err
		}
	}
	if f.Record.Size == 0 {
		return nil
	}
	if f.Record.IsInline() {
		return a.checkInline(f)
	}
	f.extents, err = a.locator.Extents(&f.Entry, 0, f.Record.Size)
	if errors.Is(err, object.ErrPartGone) {
		f.extents, f.nowhere = nil, true
		return nil
	}
	return err
}

// checkInline judges a small file. Its owners give the verdict, once a read has made them look at its body.
func (a *auditPage) checkInline(f *auditedFile) error {
	now, err := f.Record, error(nil)
	if a.census.Read && !now.Lost {
		now, err = a.Records.ConfirmedWithBody(f.Key, object.RecordTimeout)
	}
	switch {
	case errors.Is(err, coord.ErrUnavailable):
		f.finding = foundUnreachable
		return nil
	case now.Lost && now.Origin == f.Record.Origin:
		f.finding = foundLost
	}
	return err
}

func (a *auditPage) count(files []*auditedFile) {
	var extents []blob.Extent
	var newest int64
	for _, f := range files {
		if len(f.extents) > 0 {
			extents, newest = append(extents, f.extents...), max(newest, f.Record.Origin.Date())
		}
	}
	if age := a.Records.Now().Sub(time.Unix(0, newest)); age.Abs() < thirdCopyTime {
		env.Sleep(a.rt, thirdCopyTime-max(age, 0))
	}
	counts := a.census.Take(extents)
	for _, f := range files {
		f.counts, counts = counts[:len(f.extents)], counts[len(f.extents):]
	}
}

// findNowhere asks a second time about the blobs that could not be had. One may have moved between two members' answers.
func (a *auditPage) findNowhere(files []*auditedFile) error {
	var suspects []blob.Extent
	var of []*auditedFile
	for _, f := range files {
		for i, count := range f.counts {
			if count.Nowhere {
				suspects, of = append(suspects, f.extents[i]), append(of, f)
			}
		}
	}
	lost, outside, err := a.census.Lost(suspects, a.Records.Latest)
	for i, f := range of {
		f.nowhere = f.nowhere || lost[i]
		a.Returning = a.Returning || outside[i] == blob.SomeOutside
	}
	return err
}

func (a *auditPage) judge(f *auditedFile) error {
	if f.Record.IsInline() {
		return nil
	}
	if f.nowhere {
		isLost, err := a.locator.ConcludeLost(&f.Entry)
		if isLost {
			f.finding = foundLost
		}
		return err
	}
	unreachable := slices.ContainsFunc(f.counts, func(c blob.Count) bool { return !c.Readable() })
	// The blobs of a file that has just been replaced are being dropped. A server that is down needs no such second look.
	if unreachable || slices.ContainsFunc(f.counts, blob.Count.Mendable) {
		if same, err := a.locator.Unchanged(&f.Entry); !same {
			return err
		}
	}
	switch {
	case unreachable && f.Record.Lost:
		f.finding = foundLost
		return nil
	case unreachable:
		f.finding = foundUnreachable
		return nil
	case slices.ContainsFunc(f.counts, blob.Count.Short):
		f.finding = foundShort
	}
	return a.locator.Mark(&f.Entry, false)
}
