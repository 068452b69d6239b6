package records

import (
	"testing"

	"baton.example/baton/internal/proto/record"
)

func TestRecordsTakeRoomForInlineBodiesAndNoneForBlobs(t *testing.T) {
	k := record.Key{Bucket: 1, Name: "file"}
	small := sizeOf(k, &record.Record{Live: true, Size: 4000})
	large := sizeOf(k, &record.Record{Live: true, Size: 300_000, Blobs: []record.Blob{{Size: 300_000}}})
	if small.Records != recordOverhead+4000 || large.Records != recordOverhead {
		t.Errorf("a small file counts as %+v, and a large one as %+v", small, large)
	}
}

func TestSizesFromAnOlderFormatAreEstimatedAndEndAtZero(t *testing.T) {
	for _, test := range []struct{ bytes, inline, estimate int64 }{{8000, 8000, 8000}, {600_000, 0, 0}, {20_000, 10, 20_000}, {300_000, 10, 0}} {
		b := bucketSizes{rows: map[record.BucketID]sizeRow{}}
		b.load(1, sizeRow{Files: 2, Bytes: test.bytes})
		if got := b.of(1).Records; got != 2*recordOverhead+test.estimate {
			t.Errorf("%+v: the records take %d bytes", test, got)
		}
		b.add(1, sizeRow{Files: -2, Bytes: -test.bytes, Records: -2*recordOverhead - test.inline})
		if len(b.rows) != 0 {
			t.Errorf("%+v: an empty bucket has %+v", test, b.rows)
		}
	}
}

func TestManyRecordsTakeWhatTheIndexDoes(t *testing.T) {
	const inline = 5000
	for _, test := range []struct{ files, each, want int64 }{
		{leastMeasured, 139, 139}, {leastMeasured, 1000, recordOverhead}, {100, 139, recordOverhead},
	} {
		b := bucketSizes{rows: map[record.BucketID]sizeRow{}}
		b.add(1, sizeRow{Files: test.files, Bytes: inline, Records: test.files*recordOverhead + inline})
		b.add(2, sizeRow{Parts: test.files})
		b.measure(2 * test.files * test.each)
		if got := b.bytesOf(1); got != test.files*test.want+inline {
			t.Errorf("%+v: the records take %d bytes", test, got)
		}
	}
}
