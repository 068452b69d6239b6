package blob

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/feed"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/server/peers"
	"baton.example/baton/internal/sys/buffer"
	"baton.example/baton/internal/sys/env"
	"baton.example/baton/internal/sys/pace"
)

// fakeHolder keeps its copies in a map.
type fakeHolder struct {
	copies map[record.BlobID]wire.Request
	pushed map[wire.PushName][]byte
	puts   int
	delay  time.Duration
	// refusal, unless it is OK, answers every copy. A dead holder answers nothing.
	refusal wire.Status
	dead    bool
	// used counts against its room.
	capacity, used int64
}

// rig is a client on server 7, which holds nothing, and servers 1 to 6.
type rig struct {
	*Client
	t       *testing.T
	world   *world.World
	process *world.Process
	servers map[config.ServerID]*fakeHolder
	asked   []record.PieceKind // by reads
}

func newRig(t *testing.T, groups ...[]config.ServerID) *rig {
	r := &rig{t: t, world: world.New(1), servers: map[config.ServerID]*fakeHolder{}}
	t.Cleanup(r.world.Close)
	t.Cleanup(r.checkBuffers)
	r.process = r.world.NewProcess("s7")
	r.Client = r.clientOn(7, feed.New(r.process, &config.Config{}))
	var d config.Delta
	for id := range config.ServerID(7) {
		d.Boots = append(d.Boots, r.addServer(id+1))
	}
	for _, holders := range groups {
		d.CreateGroups = append(d.CreateGroups, config.NewGroup{Holders: holders})
	}
	r.change(d)
	return r
}

func (r *rig) addServer(id config.ServerID) config.Boot {
	r.servers[id] = &fakeHolder{copies: map[record.BlobID]wire.Request{}, delay: time.Millisecond, capacity: 1 << 30}
	return config.Boot{Name: fmt.Sprint("s", id), Endpoint: fmt.Sprint("http://s", id)}
}

func (r *rig) clientOn(id config.ServerID, updates *feed.Feed) *Client {
	return NewClient(Options{Runtime: r.process, Feed: updates, Peers: peers.New(peers.Options{
		Runtime: r.process, Network: r, Feed: updates, Newest: updates, Self: id, Pacer: pace.New(r.process),
		Clock: peers.NewClusterClock(r.process), Local: func(req *wire.Request) *wire.Reply { return r.answer(r.servers[id], req) },
		Head: func() record.Position { return record.Position{} }, Behind: func(config.Version, config.ServerID) {},
	})})
}

// checkBuffers lets late answers arrive. Only the cache may then hold any memory.
func (r *rig) checkBuffers() {
	r.world.Run(time.Minute)
	r.LimitCache(0)
	if err := errors.Join(r.world.Err(), r.process.Buffers().Leaks()); err != nil {
		r.t.Error(err)
	}
}

func (r *rig) change(d config.Delta) {
	next, _, err := r.Feed.Current().Apply(d.Encode())
	if err != nil {
		r.t.Fatal(err)
	}
	r.Feed.Publish(next, nil)
}

func (r *rig) Send(_ string, req *wire.Request, timeout time.Duration, done func(*wire.Reply, error)) {
	h := r.servers[req.To]
	if req.PutCopy != nil {
		h.puts++
	}
	if req.GetCopy != nil {
		r.asked = append(r.asked, req.GetCopy.Blob.Kind())
	}
	sent := *req
	sent.Payload = req.Payload.Share()
	r.process.Go(func() {
		defer sent.Payload.Release()
		if h.dead {
			env.Sleep(r.process, timeout)
			done(nil, wire.ErrTimeout)
			return
		}
		env.Sleep(r.process, h.delay)
		arrived := sent
		arrived.Payload = buffer.Of(bytes.Clone(sent.Payload.Bytes()))
		reply := r.answer(h, &arrived)
		reply.Payload = r.process.Buffers().Copy(reply.Payload.Bytes())
		done(reply, nil)
	})
}

func (r *rig) answer(h *fakeHolder, req *wire.Request) *wire.Reply {
	if req.PutPush != nil {
		var status wire.Status
		if req, status = h.takePush(req.PutPush); req == nil {
			return &wire.Reply{Status: status}
		}
	}
	reply := &wire.Reply{Room: h.capacity - h.used}
	if h.refusal == wire.Full {
		reply.Room = 0
	}
	switch {
	case req.Drop != nil:
		for _, id := range req.Drop.Blobs {
			delete(h.copies, id)
		}
	case req.GetCopy != nil:
		put, held := h.copies[req.GetCopy.Blob]
		if !held {
			return &wire.Reply{Status: wire.Absent}
		}
		first, end := int(req.GetCopy.From/record.BlockSize), record.BlockCount(int(req.GetCopy.To))
		reply.Sums, reply.Payload = put.PutCopy.Sums[first:end], put.Payload.Slice(first*record.BlockSize, min(end*record.BlockSize, put.Payload.Len()))
	case req.FetchPiece != nil:
		reply.Key = &h.copies[req.FetchPiece.Blob].PutCopy.Key
	case req.PutShard != nil:
		h.copies[req.PutShard.Shard] = wire.Request{PutCopy: &wire.PutCopy{Key: req.PutShard.Key, Sums: req.PutShard.Sums}, Payload: req.Payload}
	case req.Census != nil:
		for _, id := range req.Census.Blobs {
			presence := wire.Lacking
			if _, held := h.copies[id]; held {
				presence = wire.Present
			}
			reply.Presence = append(reply.Presence, presence)
		}
	case h.refusal != wire.OK:
		reply.Status = h.refusal
	case req.PutCopy.Epoch != r.Feed.Current().Group(req.PutCopy.Blob.Group()).Epoch:
		reply.Status = wire.Redirect
	default:
		h.copies[req.PutCopy.Blob] = *req
		h.used += int64(req.Payload.Len())
	}
	return reply
}

func (r *rig) do(f func()) {
	r.t.Helper()
	if !r.process.Do(10*time.Minute, f) {
		r.t.Fatalf("stuck: %v", r.world.Err())
	}
}

func content(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	return data
}

func fileKey() record.Key { return record.Key{Bucket: 1, Name: "file"} }

// store must run in a task.
func (r *rig) store(data []byte) ([]record.Blob, error) {
	u, err := r.Upload(fileKey(), From(bytes.NewReader(data)), int64(len(data)), nil, nil)
	if err != nil {
		return nil, err
	}
	blobs, err := u.Await(fileKey(), 0)
	u.End(err == nil)
	return blobs, err
}

func (r *rig) mustStore(data []byte) (blobs []record.Blob) {
	r.t.Helper()
	var err error
	r.do(func() { blobs, err = r.store(data) })
	if err != nil {
		r.t.Fatal(err)
	}
	r.world.Run(5 * time.Millisecond)
	return blobs
}

func (r *rig) read(blobs []record.Blob) (data []byte, err error) {
	file := &record.Record{Blobs: blobs}
	for _, b := range blobs {
		file.Size += b.Size
	}
	var got bytes.Buffer
	r.do(func() {
		stream, openErr := r.Open(AppendExtents(nil, fileKey(), file, 0, file.Size), false)
		if err = openErr; err == nil {
			_, err = stream.SendTo(Into(&got))
		}
	})
	return got.Bytes(), err
}

func (r *rig) copiesOf(id record.BlobID) (n int) {
	for _, h := range r.servers {
		if _, held := h.copies[id]; held {
			n++
		}
	}
	return n
}

func (r *rig) allCopies() (n int) {
	for _, h := range r.servers {
		n += len(h.copies)
	}
	return n
}

func TestAcknowledgementsDoNotAddUpAcrossEpochs(t *testing.T) {
	r := newRig(t, []config.ServerID{1, 2, 3})
	r.servers[2].refusal, r.servers[3].refusal = wire.NotReady, wire.NotReady
	var blobs []record.Blob
	r.process.Go(func() { blobs, _ = r.store(content(100)) })
	r.world.Run(100 * time.Millisecond)

	// The one holder that has acknowledged comes back with an empty disk, and another gets ready.
	clear(r.servers[1].copies)
	r.change(config.Delta{Boots: []config.Boot{{Name: "s1"}}})
	r.servers[1].refusal, r.servers[2].refusal = wire.NotReady, wire.OK
	r.world.Run(5 * time.Second)
	if blobs != nil {
		t.Fatalf("the blob counts as durable with %d copies", r.allCopies())
	}
	r.servers[1].refusal = wire.OK
	r.world.Run(5 * time.Second)
	if blobs == nil || r.copiesOf(blobs[0].ID) != 2 {
		t.Fatalf("blobs %v have %d copies", blobs, r.allCopies())
	}
}

func TestABadHolderCostsNoWaitAndSoonNoCopy(t *testing.T) {
	for name, spoil := range map[string]func(*fakeHolder){
		"dead": func(h *fakeHolder) { h.dead = true },
		"full": func(h *fakeHolder) { h.refusal = wire.Full },
		"slow": func(h *fakeHolder) { h.delay = 300 * time.Millisecond },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, []config.ServerID{1, 2, 3}, []config.ServerID{1, 5, 6}, []config.ServerID{4, 2, 6}, []config.ServerID{4, 5, 3})
			bad, healthy := r.servers[1], *r.servers[1]
			spoil(bad)
			const writes = 1000
			for range writes {
				began := r.world.Elapsed()
				r.mustStore(content(100))
				if took := r.world.Elapsed() - began; took > 10*time.Millisecond {
					t.Fatalf("a write took %v", took)
				}
			}
			if bad.puts > writes/50 {
				t.Errorf("%d of %d blobs went to the bad holder", bad.puts, writes)
			}

			*bad = healthy
			r.world.Run(10 * time.Second)
			for range writes {
				r.mustStore(content(100))
			}
			if bad.puts < writes/3 {
				t.Errorf("once it had recovered, it got %d of %d blobs", bad.puts, writes)
			}
		})
	}
}

// countedDraws counts the random numbers that are drawn, of which a choice of a group takes two.
type countedDraws struct {
	env.Runtime
	draws int
}

func (c *countedDraws) Uint64() uint64 {
	c.draws++
	return c.Runtime.Uint64()
}

func TestAnUploadChoosesNoGroupWhileItWaitsForSlowHolders(t *testing.T) {
	draws := func(delay time.Duration) int {
		r := newRig(t, []config.ServerID{1, 2, 3}, []config.ServerID{4, 5, 6})
		counted := &countedDraws{Runtime: r.Runtime}
		r.Runtime = counted
		for _, h := range r.servers {
			h.delay = delay
		}
		r.mustStore(content(100))
		return counted.draws
	}
	if quick, slow := draws(time.Millisecond), draws(20*lookEvery); quick == 0 || slow != quick {
		t.Errorf("it draws %d numbers with quick holders, and %d with slow ones", quick, slow)
	}
}

// Holders that are silent for long look hung. If all are that slow, moving the blob would only start its wait afresh.
func TestABlobStaysWithHoldersThatAreOnlySlow(t *testing.T) {
	r := newRig(t, []config.ServerID{1, 2, 3}, []config.ServerID{4, 5, 6})
	puts := 0
	for _, h := range r.servers {
		h.delay = copyTimeout * 9 / 10
	}
	r.mustStore(content(100))
	for _, h := range r.servers {
		puts += h.puts
	}
	if puts != config.Copies {
		t.Errorf("%d copies were sent", puts)
	}
}

func TestAWriteIsRefusedAsFullOnlyIfNoGroupHasRoom(t *testing.T) {
	r := newRig(t, []config.ServerID{1, 2, 3}, []config.ServerID{4, 5, 6})
	r.servers[1].refusal, r.servers[2].refusal = wire.Full, wire.Full
	for range 10 {
		r.mustStore(content(100))
	}
	r.servers[4].refusal, r.servers[5].refusal = wire.Full, wire.Full
	var err error
	r.do(func() { _, err = r.store(content(100)) })
	r.world.Run(time.Second)
	if !errors.Is(err, ErrFull) || r.allCopies() != 30 {
		t.Fatalf("error %v, and %d copies of 10 blobs", err, r.allCopies())
	}
}

func TestALargeFileSpreadsOverGroups(t *testing.T) {
	r := newRig(t, []config.ServerID{1, 2, 3}, []config.ServerID{4, 5, 6})
	data := content(12*record.MaxBlobSize + 1)
	blobs := r.mustStore(data)
	if !slices.ContainsFunc(blobs, func(b record.Blob) bool { return b.ID.Group() != blobs[0].ID.Group() }) {
		t.Errorf("all %d blobs are in one group", len(blobs))
	}
	if got, err := r.read(blobs); err != nil || !bytes.Equal(got, data) {
		t.Fatalf("read %d bytes, error %v", len(got), err)
	}
}

func TestAReadTakesOnlyBytesWithTheWritersChecksum(t *testing.T) {
	r := newRig(t, []config.ServerID{1, 2, 3})
	data := content(100_000)
	blobs, other := r.mustStore(data), r.mustStore(data)
	id := blobs[0].ID
	// One holder has a flipped bit, and one has another blob's bytes with that blob's valid checksums.
	rotten := r.servers[1].copies[id]
	rotten.Payload = buffer.Of(slices.Clone(data))
	rotten.Payload.Bytes()[70_000] ^= 1
	r.servers[1].copies[id], r.servers[2].copies[id] = rotten, r.servers[2].copies[other[0].ID]
	if got, err := r.read(blobs); err != nil || !bytes.Equal(got, data) {
		t.Fatalf("read %d bytes, error %v", len(got), err)
	}
	delete(r.servers[3].copies, id)
	if _, err := r.read(blobs); !errors.Is(err, peers.ErrNoHolder) {
		t.Fatalf("with no sound copy: %v", err)
	}
}

func TestBlobsThatASweepMayTakeAreStoredAgain(t *testing.T) {
	for name, remade := range map[string]bool{"a closed era": false, "a bucket created again": true} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, []config.ServerID{1, 2, 3})
			data, key, open := content(2*record.MaxBlobSize+1), fileKey(), record.Era(0)
			var u *Upload
			var blobs []record.Blob
			var err error
			r.do(func() { u, err = r.Upload(key, From(bytes.NewReader(data)), int64(len(data)), nil, nil) })
			began := r.Feed.Current().Era()
			r.change(config.Delta{})
			if err != nil || r.OldestEra() != began {
				t.Fatalf("error %v, and the oldest era is %d", err, r.OldestEra())
			}
			if remade {
				key.Bucket++
			} else {
				open = r.Feed.Current().Era()
			}
			r.do(func() { blobs, err = u.Await(key, open) })
			u.End(true)
			r.world.Run(time.Second)
			for _, b := range blobs {
				if put := r.servers[1].copies[b.ID].PutCopy; b.ID.Era() < open || put.Key != key {
					t.Errorf("a blob of era %d belongs to %v", b.ID.Era(), put.Key)
				}
			}
			got, readErr := r.read(blobs)
			if err = errors.Join(err, readErr); err != nil || !bytes.Equal(got, data) || r.allCopies() != 9 || r.OldestEra() != 0 {
				t.Fatalf("error %v, %d bytes, %d copies of 3 blobs, oldest era %d", err, len(got), r.allCopies(), r.OldestEra())
			}
		})
	}
}
