package blob

import (
	"bytes"
	"runtime"
	"slices"
	"sync"
	"testing"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/buffer"
)

func wholeBlob(id record.BlobID, size int64) Extent {
	return AppendExtents(nil, fileKey(), &record.Record{Size: size, Blobs: []record.Blob{{ID: id, Size: size}}}, 0, size)[0]
}

func listOf(data []byte) buffer.List { return buffer.List{buffer.Of(data)} }
func joined(data buffer.List) []byte { return slices.Concat(data.Bytes()...) }

func TestANewVersionTakesTheOldOnesPlaceInTheCache(t *testing.T) {
	c, first, second := newCache(1<<20), wholeBlob(record.NewBlobID(1, 1, 1), 3), wholeBlob(record.NewBlobID(1, 1, 2), 3)
	c.put(first, listOf([]byte("old")))
	if got := joined(c.get(second)); got != nil {
		t.Errorf("the new version reads as %q", got)
	}
	c.put(second, listOf([]byte("new")))
	if got := joined(c.get(second)); string(got) != "new" {
		t.Errorf("the new version reads as %q", got)
	}
	if c.get(first) != nil || c.find(first.Blob.ID) != nil {
		t.Error("the old version is still cached")
	}
}

func TestEvictedBlobsAreNotFoundByID(t *testing.T) {
	c := newCache(1000)
	for i := range 100 {
		c.keep(&cached{place: Place{Number: i}, id: record.NewBlobID(1, 1, uint64(i)), data: listOf(make([]byte, 100+i/99*5000))})
	}
	c.blobs.CleanUp()
	held := 0
	for _, b := range c.byID.Range {
		held += b.(*cached).data.Len()
	}
	if held == 0 || held > 1000 {
		t.Errorf("%d bytes can be found in a cache of 1000", held)
	}
}

func TestTheCacheAnswersForAHolderOnlyWithWhatItStored(t *testing.T) {
	c, id, data := &Client{cache: newCache(1 << 20)}, record.NewBlobID(1, 1, 1), content(100_000)
	put := &wire.Request{PutCopy: &wire.PutCopy{Blob: id, Key: fileKey(), Sums: record.SumBlob(id, data)}, Payload: buffer.NewChecked().Copy(data)}
	pass := func(req *wire.Request, holders wire.Status) *wire.Reply {
		var m wire.Mux
		for _, kind := range []wire.Kind{wire.KindPutCopy, wire.KindGetCopy, wire.KindDrop} {
			m.On(kind, func(*wire.Request) *wire.Reply { return &wire.Reply{Status: holders} })
		}
		c.Front(&m)
		return m.Handle(req)
	}
	get := func(to int) *wire.Reply {
		return pass(&wire.Request{GetCopy: &wire.GetCopy{Blob: id, To: int64(to)}}, wire.Absent)
	}
	pass(put, wire.Full)
	if get(len(data)).Status != wire.Absent {
		t.Error("a refused copy is served")
	}
	pass(put, wire.OK)
	put.Payload.Release() // as the transport does
	get(len(data)).Release()
	if reply := get(len(data)); !bytes.Equal(reply.Payload.Bytes(), data) || !slices.Equal(reply.Sums, put.PutCopy.Sums) {
		t.Errorf("a stored copy is answered with %v and %d bytes", reply.Status, reply.Payload.Len())
	}
	if !bytes.Equal(joined(c.cache.get(wholeBlob(id, int64(len(data))))), data) {
		t.Error("this server's own clients do not find it")
	}
	if get(10).Status != wire.Absent {
		t.Error("a range is answered with the whole blob")
	}
	pass(&wire.Request{Drop: &wire.Drop{Blobs: []record.BlobID{id}}}, wire.OK)
	if get(len(data)).Status != wire.Absent {
		t.Error("a dropped copy is served")
	}
}

// Readers race with the replacement and the eviction of what they find.
func TestAReaderKeepsItsBytesThroughAnEviction(t *testing.T) {
	c, pool := &Client{cache: newCache(3 * buffer.PageSize)}, buffer.NewChecked()
	var users sync.WaitGroup
	for user := range 4 {
		users.Go(func() {
			for i := range 2000 {
				number := (i + user) % 10
				e, want := wholeBlob(record.NewBlobID(1, 1, uint64(number)), 100), bytes.Repeat([]byte{byte(number)}, 100)
				e.Place.Number = number / 2
				data := c.cache.get(e)
				if data == nil {
					data = buffer.List{pool.Copy(want)}
					c.cache.put(e, data)
				}
				runtime.Gosched()
				if got := joined(data); !bytes.Equal(got, want) {
					t.Errorf("blob %d reads as %q", number, got)
				}
				data.Release()
			}
		})
	}
	users.Wait()
	c.LimitCache(0)
	if err := pool.Leaks(); err != nil {
		t.Error(err)
	}
}
