package format1_test

import (
	"bytes"
	"crypto/md5"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tinylib/msgp/msgp"

	"baton.example/baton/internal/check/format1disk"
	"baton.example/baton/internal/check/memledger"
	"baton.example/baton/internal/check/s3test"
	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/control"
	"baton.example/baton/internal/ops/admin"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server"
	"baton.example/baton/internal/server/blob"
	"baton.example/baton/internal/server/object"
	"baton.example/baton/internal/store/disk"
	"baton.example/baton/internal/store/pieces"
	"baton.example/baton/internal/store/records"
)

const (
	servers     = 6
	bucket      = "old"
	grace       = time.Second
	segmentSize = 64 << 10
	reserve     = 256 << 10
)

// cluster is the production code in a simulated world, on the disks and the config of format 1.
// Servers 1 to 3 owned its one bucket.
type cluster struct {
	*world.World
	t      *testing.T
	net    *world.Network
	nodes  []*node
	config *config.Config
	ledger *memledger.Ledger
	// outside is the process of the operator, and prepares the disks.
	outside    *world.Process
	renewEvery time.Duration
}

type node struct {
	name string
	disk *disk.Mem
	// What format 1 left on the disk.
	entries []record.Entry
	chunks  []format1disk.Chunk

	process *world.Process
	store   *records.Store
	objects *s3test.Session // nil until it serves
}

func newCluster(t *testing.T, seed uint64) *cluster {
	w := world.New(seed)
	t.Cleanup(w.Close)
	c := &cluster{World: w, t: t, net: world.NewNetwork(w), config: &config.Config{}, outside: w.NewProcess("operator"), renewEvery: 3 * time.Second}
	for i := range servers {
		n := &node{name: fmt.Sprint("s", i+1), disk: disk.NewMem(w.Rand)}
		n.disk.SetCapacity(1 << 30)
		n.disk.SetSyncTime(time.Millisecond)
		c.nodes = append(c.nodes, n)
	}
	return c
}

func (c *cluster) must(err error) {
	c.t.Helper()
	if err := errors.Join(err, c.Err()); err != nil {
		c.t.Fatalf("at %v: %v", c.Elapsed(), err)
	}
}

func (c *cluster) do(p *world.Process, f func() error) {
	c.t.Helper()
	err := errors.New("it takes too long")
	p.Do(2*time.Minute, func() { err = f() })
	c.must(err)
}

func (c *cluster) until(what string, done func() bool) {
	c.t.Helper()
	if !c.RunUntil(5*time.Minute, done) {
		c.must(fmt.Errorf("%s takes too long: %v", what, c.status().MigrationTroubles()))
	}
}

func (c *cluster) log(name string) *slog.Logger {
	if os.Getenv("SIM_TRACE") == "" {
		return slog.New(slog.DiscardHandler)
	}
	return slog.New(slog.NewTextHandler(c.t.Output(), nil)).With("process", name)
}

func keyOf(name string) record.Key { return record.Key{Bucket: 1, Name: name} }

func content(seed uint64, size int) []byte {
	data, r := make([]byte, 0, size+8), rand.NewPCG(seed, 0)
	for len(data) < size {
		data = binary.LittleEndian.AppendUint64(data, r.Uint64())
	}
	return data[:size]
}

func etag(data []byte) string { return fmt.Sprintf("%x", md5.Sum(data)) }

// oldRecord returns a record as format 1 wrote it, or with no data a tombstone.
func (c *cluster) oldRecord(counter uint64, data []byte) record.Record {
	v := record.Ballot{Window: 1, Counter: counter, Write: record.WriteID(c.Uint64())}
	r := record.Record{Ballot: v, Origin: v, Stamp: 1, Live: data != nil, Size: int64(len(data))}
	if r.Live {
		r.Meta = record.Meta{ETag: etag(data), Modified: 1e9 + int64(counter)}
	}
	if len(data) <= record.InlineLimit {
		r.Inline = data
		return r
	}
	r.OldBlobs = []record.Blob{{ID: record.BlobID(content(c.Uint64(), 16)), Size: r.Size}}
	return r
}

func giveRecord(name string, r record.Record, nodes ...*node) {
	for _, n := range nodes {
		n.entries = append(n.entries, record.Entry{Key: keyOf(name), Record: r})
	}
}

func giveBytes(name string, r record.Record, data []byte, nodes ...*node) {
	for _, n := range nodes {
		for _, b := range r.OldBlobs {
			n.chunks = append(n.chunks, format1disk.Cut(keyOf(name), b.ID, data)...)
		}
	}
}

// oldFile stores a file on all three owners.
func (c *cluster) oldFile(name string, size int) (record.Record, []byte) {
	data := content(c.Uint64(), size)
	r := c.oldRecord(1, data)
	giveRecord(name, r, c.nodes[:3]...)
	giveBytes(name, r, data, c.nodes[:3]...)
	return r, data
}

func (c *cluster) openStore(n *node, p *world.Process) (*records.Store, error) {
	files, index := n.disk.Mount(p)
	return records.Open(records.Options{
		Runtime: p, Disk: files, Index: index, Log: c.log(n.name), Fatal: c.Fail,
		Tuning: records.Tuning{SegmentSize: segmentSize, Reserve: reserve, Checkpoint: 2 * time.Second},
	})
}

// routeState is what an owner stores before any record of a route. Without it, a floor that rises would not drop the records.
func routeState() records.Value {
	data := msgp.AppendMapHeader([]byte{1}, 5)
	for _, field := range []string{"Route", "Fence", "Floor", "Mark"} {
		data = msgp.AppendUint(msgp.AppendString(data, field), 1)
	}
	span := record.Span{Bucket: 1, To: math.MaxUint64}
	data, _ = span.MarshalMsg(msgp.AppendString(data, "Span")) // numbers always encode
	return records.Value{Name: "route/0000000000000001", Data: data}
}

// writeDisk returns the boot that format 1 registered.
func (c *cluster) writeDisk(n *node) (boot config.Boot) {
	c.do(c.outside, func() error {
		store, err := c.openStore(n, c.outside)
		if err != nil {
			return err
		}
		boot = config.Boot{Name: n.name, Zone: n.name, Address: n.name, Intact: true, Log: store.Head()}
		held := records.Batch{Merge: n.entries}
		if len(n.entries) > 0 {
			held.Values = []records.Value{routeState()}
		}
		if err := errors.Join(store.Submit(held).Wait(), store.Close()); err != nil {
			return err
		}
		files, index := n.disk.Mount(c.outside)
		return format1disk.Add(files, index, segmentSize, n.chunks)
	})
	return boot
}

// upgrade writes the disks and the config, whose last changes are given, and starts all but some servers.
func (c *cluster) upgrade(last []config.Delta, down ...*node) {
	c.ledger = memledger.New(c.World, "c1")
	c.ledger.Appended = func(delta []byte) {
		next, _, err := c.config.Apply(delta)
		c.config = next
		if err != nil {
			c.Fail(err)
		}
	}
	var joining config.Delta
	for _, n := range c.nodes {
		joining.Boots = append(joining.Boots, c.writeDisk(n))
	}
	creation := config.Delta{CreateBuckets: []config.NewBucket{{Name: bucket, Owners: config.Owners{1, 2, 3}}}}
	for i, d := range append([]config.Delta{joining, creation}, last...) {
		c.do(c.outside, func() error { return c.ledger.Member(c.outside).Append(config.Version(i+1), d.Encode()) })
	}
	p := c.NewProcess("c1")
	settings := config.Settings{LookBack: time.Second, RenewEvery: c.renewEvery, Grace: grace, ReplaceAfter: time.Hour, UploadExpiry: time.Hour}
	c.net.Listen(p, control.Start(control.Options{Runtime: p, Ledger: c.ledger.Member(p), Log: c.log("c1"), Settings: settings}).Handle)
	for _, n := range c.nodes {
		if !slices.Contains(down, n) {
			c.boot(n)
		}
	}
}

func (c *cluster) boot(n *node) {
	if n.process != nil && !n.process.Dead() {
		return
	}
	p := c.NewProcess(n.name)
	n.process = p
	p.Go(func() {
		store, errRecords := c.openStore(n, p)
		tuning := pieces.Small()
		tuning.Reserve = reserve * 3 / 2 // as on a real disk, pieces are refused first
		held, errPieces := pieces.Open(pieces.Options{
			Runtime: p, Disks: []pieces.Disk{pieces.Memory(n.name, p, n.disk.Folder(1))},
			Log: c.log(n.name), EraseWithin: func() time.Duration { return time.Hour }, Tuning: tuning,
		})
		if err := errors.Join(errRecords, errPieces); err != nil {
			c.Fail(err)
			return
		}
		srv := server.New(server.Options{
			Runtime: p, Network: c.net.From(p), Store: store, Pieces: held, Diskless: c.Fail, Log: c.log(n.name),
			Name: n.name, Zone: n.name, Address: n.name, Controls: []string{"c1"},
		})
		n.store = store
		c.net.Listen(p, srv.Handle)
		if err := srv.Boot(); err != nil {
			c.Fail(err)
			return
		}
		n.objects = &s3test.Session{Service: srv.Objects(), Multipart: srv.Uploads()}
	})
}

func (c *cluster) cutPower(n *node) {
	if n.process != nil && !n.process.Dead() {
		n.store, n.objects = nil, nil
		n.disk.Kill()
		n.process.Kill()
		n.disk.PowerLoss()
	}
}

func (c *cluster) operator() *admin.Client {
	return admin.NewClient(c.outside, c.net.From(c.outside), []string{"c1"})
}

func (c *cluster) status() (status *api.Status) {
	c.do(c.outside, func() (err error) {
		status, err = c.operator().Status()
		return err
	})
	return status
}

func (c *cluster) awaitServing(nodes ...*node) {
	c.t.Helper()
	c.until("booting", func() bool { return !slices.ContainsFunc(nodes, func(n *node) bool { return n.objects == nil }) })
}

func (n *node) hasOld(name string) bool {
	keys, err := n.store.OldKeys(keyOf(name), 1)
	return err != nil || slices.Contains(keys, keyOf(name))
}

// awaitMigration also expects every segment of old chunks to go.
func (c *cluster) awaitMigration() {
	c.t.Helper()
	c.awaitServing(c.nodes...)
	c.until("migrating", func() bool { return len(c.config.OldHolders(c.config.RouteOf(keyOf("")))) == 0 })
	c.Run(5 * time.Second)
	for _, n := range c.nodes {
		files, _ := n.disk.Clone(c.Rand).Mount(c.outside)
		names, err := files.List()
		c.must(err)
		if slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, "blobs-") }) {
			c.t.Fatalf("%s still has %v", n.name, names)
		}
	}
}

// read runs in a task of the server. The record of a key with no file is zero.
func read(objects *s3test.Session, name string, into blob.Sink) (record.Record, error) {
	file, err := s3test.Read(objects, bucket, name, s3test.Whole)
	if errors.Is(err, object.ErrNoSuchKey) {
		return record.Record{}, nil
	} else if err != nil {
		return record.Record{}, fmt.Errorf("reading %s: %w", name, err)
	}
	if file.Body != nil {
		_, err = file.Body.SendTo(into)
	}
	return file.Record, err
}

// write runs in a task of the server. With no data it deletes.
func write(objects *s3test.Session, name string, data []byte) (record.Ballot, error) {
	var meta record.Meta
	w := object.Write{Bucket: bucket, Key: name}
	if data != nil {
		w.Body, w.Size = blob.From(bytes.NewReader(data)), int64(len(data))
		meta.ETag = etag(data)
	}
	return s3test.Write(objects.Stage, w, meta)
}

// expect reads a file through the last server, and returns its record.
func (c *cluster) expect(name string, want []byte) (r record.Record) {
	c.t.Helper()
	n := c.nodes[servers-1]
	c.awaitServing(n)
	var got bytes.Buffer
	c.do(n.process, func() (err error) {
		r, err = read(n.objects, name, blob.Into(&got))
		return err
	})
	if !bytes.Equal(got.Bytes(), want) {
		c.t.Fatalf("%s has %d bytes with MD5 %s, want %d with %s", name, got.Len(), etag(got.Bytes()), len(want), etag(want))
	}
	return r
}
