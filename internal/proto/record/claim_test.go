package record

import (
	"reflect"
	"testing"
)

func TestAnUploadsStateSurvivesEitherFormat(t *testing.T) {
	origin, first := Ballot{Window: 7, Counter: 99}, Ballot{Window: 1, Counter: 0x2a, Write: 3, Attempt: 4}
	own := []Header{{"content-type", "image/png"}}
	withFirst := []Header{own[0], {"\xffclaimed", "1.2a.3.4"}}
	for name, test := range map[string]struct {
		state UploadState
		old   Meta // what format 4 stored
	}{
		"open":    {UploadState{Headers: own}, Meta{Headers: own}},
		"claimed": {UploadState{Claim: Claim{ETag: "e"}, Headers: own}, Meta{ETag: "e", Headers: own}},
		"joined":  {UploadState{Claim: Claim{"e", first, false}, Headers: own}, Meta{ETag: "e", Headers: withFirst}},
		"fenced":  {UploadState{Claim: Claim{"e", first, true}, Headers: own}, Meta{ETag: "\xffe", Headers: withFirst}},
		"spent":   {UploadState{Ended: true, Claim: Claim{ETag: "e"}}, Meta{ETag: "e"}},
		"aborted": {UploadState{Ended: true}, Meta{}},
	} {
		t.Run(name, func(t *testing.T) {
			old, typed := Record{Live: !test.state.Ended, Meta: test.old}, test.state.Record()
			if !reflect.DeepEqual(typed.Meta, Meta{Headers: test.state.Headers}) {
				t.Errorf("format 5 hides something in %+v", typed.Meta)
			}
			want := test.state
			if want.Claimed() && want.First.IsZero() {
				want.First = origin
			}
			for _, written := range []Record{old, typed} {
				written.Origin = origin
				encoded, err := written.MarshalMsg(nil)
				var read Record
				if err == nil {
					_, err = read.UnmarshalMsg(encoded)
				}
				if got := UploadStateOf(&read); err != nil || !reflect.DeepEqual(got, want) {
					t.Errorf("read %+v and %v, want %+v", got, err, want)
				}
			}
		})
	}
}
