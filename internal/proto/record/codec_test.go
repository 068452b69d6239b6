package record

import (
	"reflect"
	"testing"

	"github.com/tinylib/msgp/msgp"
)

// withFields encodes a struct as a program would that has only its first keep fields, and then the extra ones.
func withFields(t testing.TB, m msgp.Marshaler, keep uint32, extra ...msgp.Marshaler) []byte {
	whole, err := m.MarshalMsg(nil)
	if err != nil {
		t.Fatal(err)
	}
	count, fields, err := msgp.ReadArrayHeaderBytes(whole)
	keep = min(keep, count)
	rest := fields
	for i := uint32(0); i < keep && err == nil; i++ {
		rest, err = msgp.Skip(rest)
	}
	b := append(msgp.AppendArrayHeader(nil, keep+uint32(len(extra))), fields[:len(fields)-len(rest)]...)
	for i := 0; i < len(extra) && err == nil; i++ {
		b, err = extra[i].MarshalMsg(b)
	}
	if err != nil {
		t.Fatal(err)
	}
	return b
}

func sampleRecord() Record {
	ballot := Ballot{Window: 3, Counter: 9, Write: 1 << 60}
	return Record{
		Ballot: ballot, Origin: ballot, Stamp: 3, Live: true, Size: 4096, Inline: make([]byte, 4096),
		Meta: Meta{ETag: "0123456789abcdef0123456789abcdef", Modified: 1 << 60, Headers: []Header{{"Content-Type", "image/png"}}},
	}
}

func TestARecordMayHaveFewerOrMoreFields(t *testing.T) {
	r, key, promise := sampleRecord(), Key{Bucket: 1, Name: "a"}, Ballot{Counter: 10}
	for writer, c := range map[string]struct {
		encoded msgp.Raw
		want    Record
	}{
		"an older program": {withFields(t, &r, 2), Record{Ballot: r.Ballot, Origin: r.Origin}},
		"a newer program":  {withFields(t, &r, 1000, &key, &r), r},
	} {
		// The record lies in the middle of an entry, so a field too many or too few would garble the promise.
		var got Entry
		rest, err := got.UnmarshalMsg(withFields(t, &Entry{Key: key}, 1, c.encoded, &promise))
		if want := (Entry{Key: key, Record: c.want, Promise: promise}); err != nil || len(rest) > 0 || !reflect.DeepEqual(got, want) {
			t.Errorf("from %s: got %+v and %v, with %d bytes left", writer, got, err, len(rest))
		}
	}
}

func BenchmarkEntryCodec(b *testing.B) {
	entry := Entry{Key: Key{Bucket: 1, Name: "designs/2026/a.png"}, Record: sampleRecord()}
	var encoded []byte
	for b.Loop() {
		var err error
		if encoded, err = entry.MarshalMsg(encoded[:0]); err == nil {
			_, err = new(Entry).UnmarshalMsg(encoded)
		}
		if err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(len(encoded)-len(entry.Record.Inline)), "bytes-besides-body")
}
