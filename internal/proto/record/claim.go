package record

import (
	"cmp"
	"fmt"
	"strings"
)

//msgp:vartuple Claim
//msgp:ignore UploadState

// Claim is a Complete's hold on its upload, which keeps an Abort from winning.
type Claim struct {
	// ETag is that of the file which the Complete makes. It is not empty.
	ETag string
	// First is the origin under which the claim was first written. That first record leaves it zero.
	First Ballot
	// Fenced means that the claim is being settled. No attempt may join it, or write the file under it.
	Fenced bool
}

// UploadState is what an upload's own record says.
//
//	open ◄──► claimed ──► fenced ──► open
//	  │          │           │
//	  └──────────┴───────────┴─────► ended
type UploadState struct {
	Ended bool
	// Claim is zero unless the upload is claimed, or has ended under a claim whose file may have been made.
	Claim
	// Headers are those that the upload was created with. One that has ended has none.
	Headers []Header
}

// Claimed reports whether a Complete holds the upload.
func (s UploadState) Claimed() bool { return !s.Ended && s.ETag != "" }

// Before format 5 a claim was kept in the record's Meta. The ETag is the claim's, after a mark if it is fenced.
// First is in a last header, unless it is zero.
const (
	oldFenceMark   = FirstInternal
	oldFirstHeader = FirstInternal + "claimed"
	oldFirstLayout = "%x.%x.%x.%x"
)

// UploadStateOf reads an upload's record, of any format.
func UploadStateOf(r *Record) UploadState {
	s := UploadState{Ended: !r.Live, Headers: r.Meta.Headers}
	if r.Claim != nil {
		s.Claim = *r.Claim
	} else {
		s.ETag, s.Fenced = strings.CutPrefix(r.Meta.ETag, oldFenceMark)
	}
	if last := len(s.Headers) - 1; last >= 0 && s.Headers[last].Name == oldFirstHeader {
		b, text := &s.First, s.Headers[last].Value
		_, _ = fmt.Sscanf(text, oldFirstLayout, &b.Window, &b.Counter, &b.Write, &b.Attempt) // no user can write it
		s.Headers = s.Headers[:last:last]
	}
	if s.Claimed() {
		s.First = cmp.Or(s.First, r.Origin)
	}
	return s
}

// Record returns a value that says s.
func (s UploadState) Record() Record {
	r := Record{Live: !s.Ended, Meta: Meta{Headers: s.Headers}}
	if s.ETag != "" {
		r.Claim = &s.Claim
	}
	return r
}
