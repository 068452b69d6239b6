package s3

import (
	"slices"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/s3/admission"
	"baton.example/baton/internal/s3/budget"
	"baton.example/baton/internal/s3/checksum"
	"baton.example/baton/internal/s3/spec"
	"baton.example/baton/internal/s3/transport"
	"baton.example/baton/internal/server/access"
	"baton.example/baton/internal/server/coord"
)

// A listing, an export, a pass of the change feed and the parts of a Complete are held in memory, which no body's budget counts.

const (
	// A document of up to lightText bytes of names and headers takes about lightBytes, with all that it is made from.
	// Any other counts as heavyBytes.
	lightText              = 256 << 10
	lightBytes, heavyBytes = 2 << 20, 32 << 20
	// A listing of up to fewFiles is charged only once it turns out large.
	fewFiles = 16
	// entryBytes is about what a blob or a part takes in a record, and a bucket or a route in a document.
	entryBytes = 64
)

// documentBudgets count documents. A heavy one holds a place in both, and takes the light one first.
type documentBudgets struct{ light, heavy *budget.Budget }

func newDocumentBudgets(l transport.Limits) documentBudgets {
	return documentBudgets{budget.Of(max(l.BodyBytes/lightBytes, 16)), budget.Of(max(l.BodyBytes/heavyBytes, 2))}
}

// document is an answer that is being built. Its maker must release it.
type document struct {
	q             *request
	group         string // which gets half of each budget
	text, records int
	light, heavy  budget.Share
}

// grow waits for the memory for more text. It fails with SlowDown.
func (d *document) grow(text int) (err error) {
	q := d.q
	d.text += text
	if d.text > budget.FreeBytes && d.light.Bytes() == 0 {
		d.light, err = q.AwaitShare(q.documents.light, d.group, 1, q.limits.Admission)
	}
	if err == nil && d.text > lightText && d.heavy.Bytes() == 0 {
		d.heavy, err = q.AwaitShare(q.documents.heavy, d.group, 1, q.limits.Admission)
	}
	return err
}

// add charges for a record that is kept.
func (d *document) add(f *coord.Listed) error {
	d.records++
	if d.records%admission.RecordsPerRead == 0 {
		d.q.Spend(admission.Read)
	}
	r := &f.Record
	text := len(f.Name) + entryBytes*len(r.Blobs)
	if r.Manifest != nil {
		text += entryBytes * len(r.Manifest.Parts)
	}
	for _, h := range r.Meta.Headers {
		text += len(h.Name) + len(h.Value)
	}
	return d.grow(text)
}

// addEntry is add for a call that has no limit on the number of its records.
func (d *document) addEntry(f *coord.Listed) error {
	d.text += entryBytes
	return d.add(f)
}

func (d *document) release() {
	d.heavy.Release()
	d.light.Release()
}

// withDocument runs serve with the memory for a document of a known size.
func (q *request) withDocument(group string, text int, serve func() error) error {
	d := document{q: q, group: group}
	defer d.release()
	if err := d.grow(text); err != nil {
		return err
	}
	return serve()
}

func (op *operation) lists() bool {
	return op.need == access.List || op.name == "ListParts" || op.name == "BatonResync" || op.name == "BatonListCopies"
}

// serveListing charges a call for its pages as they grow. The owners' answers come before any of that.
func (q *request) serveListing(op *operation) error {
	d := document{q: q, group: q.Bucket}
	defer d.release()
	if limit, _ := q.count("max-keys", spec.MaxPageKeys); limit > fewFiles { // the operation refuses a bad one
		if err := d.grow(budget.FreeBytes + 1); err != nil {
			return err
		}
	}
	ofFiles, tags := op.need == access.List && op.selector != spec.UploadsParam, q.wantsTags()
	unshown := func(h record.Header) bool {
		return ofFiles && !checksum.Is(h) && (!tags || !h.IsOfTags() && !h.IsLock())
	}
	q.caller.Listing = func(f *coord.Listed) error {
		q.bill.listed++
		r := &f.Record
		if slices.ContainsFunc(r.Meta.Headers, unshown) {
			r.Meta.Headers = slices.DeleteFunc(slices.Clone(r.Meta.Headers), unshown)
		}
		return d.add(f)
	}
	return op.serve(q)
}
