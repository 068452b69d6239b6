package sim

import (
	"io"
	"slices"
	"time"

	"baton.example/baton/internal/check/history"
	"baton.example/baton/internal/check/s3test"
	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/ops/admin"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/sys/env"
)

// longFile has more chunks than a download reads ahead.
const longFile = 4*record.MaxBlobSize + 1

// downloader is the clients that read large files slowly, at most one on each run of a server.
type downloader struct {
	*sim
	active map[*world.Process]*slowDownload
}

// slowDownload is the far end of one download.
type slowDownload struct {
	verifier
	// pause is called after each piece.
	pause func()
	file  record.Record
	// asked are the fetches that its server has sent for the file. A download resumes by sending one again.
	asked   map[fetchID]bool
	resumed bool
	ended   bool
	err     error
}

type fetchID struct {
	blob record.BlobID
	to   string
}

func (d *slowDownload) Write(p []byte) (int, error) {
	defer d.pause()
	return d.verifier.Write(p)
}

// RunDownloads is Run with files of several chunks or parts, whose downloads outlast faults, handovers and overwrites.
func RunDownloads(seed uint64, trace io.Writer) Result {
	return run(seed, trace, drawDownloadsProfile, func(s *sim) []func() {
		d := &downloader{sim: s, active: map[*world.Process]*slowDownload{}}
		return []func(){s.begin, d.storm, s.recover, d.outlastHandover}
	})
}

func drawDownloadsProfile(w *world.World) profile {
	p := drawPlainProfile(w)
	p.isDrill, p.length, p.ahead, p.servers = false, 6*time.Second, 0, 7
	p.files, p.scratchFiles, p.writes, p.think = 1, 0, 2, 8*time.Second
	p.pLarge, p.pConditional = 0, 0
	p.pNoFetch, p.pDrain = world.Pick(w, 0.7, 0.85), 0
	// Rot may be found at any time, so a cluster that has it is never calm.
	p.faults = slices.DeleteFunc(p.faults, func(f fault) bool { return f == rot })
	return p.varied(w)
}

func (d *downloader) storm() {
	d.putLongFile()
	meddle := d.net.Meddle
	d.net.Meddle = func(p *world.Packet) {
		d.watchFetch(p)
		meddle(p)
	}
	d.during(d.Between(0, d.length), func() {
		if n := d.coordinator(nil); n != nil {
			d.writeLongFile(n, func(bool) {})
		}
	})
	d.repeat(time.Second, func() {
		if n := d.coordinator(nil); n != nil && d.active[n.process] == nil {
			process := n.process
			d.begin(n, func() { env.Sleep(process, d.UpTo(d.long)) })
		}
	})
	d.sim.storm()
}

func (d *downloader) putLongFile() {
	p := &prober{sim: d.sim, limit: refusalLimit}
	p.insist("a put of a long file", d.writeLongFile, func() {})
	p.finish()
}

func (d *downloader) writeLongFile(n *node, done then) {
	c := d.newWrite(d.keys[0], false, false)
	c.size = longFile
	d.write(n, c, done)
}

// watchFetch leaves out the servers that repair makes fetch the same blobs.
func (d *downloader) watchFetch(p *world.Packet) {
	n := d.nodeNamed(p.From)
	if p.Request.GetCopy == nil || p.Reply != nil || d.active[n.process] == nil {
		return
	}
	download, id := d.active[n.process], fetchID{p.Request.GetCopy.Blob, p.To}
	if download.offset > 0 && !slices.Contains(d.membersOf(id.blob), n.id) {
		download.resumed = download.resumed || download.asked[id]
		download.asked[id] = true
	}
}

// begin downloads the file. It may break off, but all that arrives must be the bytes of the record that it began with.
func (d *downloader) begin(n *node, pause func()) *slowDownload {
	k, process := d.keys[0], n.process
	c, download := d.newCall(k, history.Get), &slowDownload{pause: pause, asked: map[fetchID]bool{}}
	d.active[process] = download
	d.on(n, func(co *session) {
		file, err := s3test.Read(co, k.Bucket, k.Name, s3test.Whole)
		if err == nil && file.Body != nil {
			c.Value = d.valueOf(&file.Record)
			d.answer(c, history.OK, file.Origin)
			d.Logf("%s: a slow download of %v begins", n.name, recordText{&file.Record})
			download.file, download.value = file.Record, d.contentOf(c.Value)
			_, err = file.Body.SendTo(download)
			d.Logf("%s: the slow download ends after %d bytes: error %v", n.name, download.offset, err)
			d.check(download, err)
		}
		download.ended, download.err = true, err
		delete(d.active, process)
	})
	return download
}

func (d *downloader) check(download *slowDownload, err error) {
	if download.wrong || err == nil && download.offset != download.file.Size {
		d.failf(History, "a download of %v ended after %d bytes with error %v, and they are not that file's",
			recordText{&download.file}, download.offset, err)
	}
	d.reachIf(downloadResumed, err == nil && download.resumed)
	d.reachIf(downloadOvertaken, download.resumed && d.isReplaced(&download.file))
}

// outlastHandover holds a download up until the file's record has other owners, and its last blob other holders. It must end whole.
func (d *downloader) outlastHandover() {
	d.await("the storm's downloads", settleLimit, func() bool {
		return !slices.ContainsFunc(d.nodes, func(n *node) bool { return d.active[n.process] != nil })
	})
	d.putLongFile()
	n, held := d.coordinator(nil), true
	process := n.process
	download := d.begin(n, func() {
		for held {
			env.Sleep(process, retryAfter)
		}
	})
	d.await("the start of a download", refusalLimit, func() bool { return download.offset > 0 })

	before := d.route().Last().Owners
	d.pUndo = 0
	d.order(func(c *admin.Client) (*api.Moved, error) {
		return c.Move(api.Move{Bucket: filesBucket, Replace: len(before)})
	})
	d.await("fixing a move", settleLimit, func() bool { return !d.everyRoute(func(r *config.Route) bool { return r.Last().Owners == before }) })
	d.stillRead = download.file
	d.recover()
	d.stillRead = record.Record{}
	if blobs := download.file.Blobs; len(blobs) > 0 { // or a write that the storm held up has replaced the long file
		d.drainHolders(blobs[len(blobs)-1].ID)
	}

	if d.Chance(0.5) {
		d.resetFetches(time.Second)
	}
	held = false
	ended := d.RunUntil(refusalLimit, func() bool { return download.ended })
	switch {
	case ended && download.err == nil:
		d.reach(downloadFollowed)
	case !d.isReplaced(&download.file): // which a write that the storm held up may yet have done
		d.failf(Stuck, "a download did not follow its file within %v: error %v\n%s", refusalLimit, download.err, d.describeRoutes())
	}
}

// resetFetches keeps every server from supplying a blob to a reader, for a while.
func (d *downloader) resetFetches(lasting time.Duration) {
	meddle := d.net.Meddle
	d.net.Meddle = func(p *world.Packet) {
		meddle(p)
		p.Reset = p.Reset || p.Request.GetCopy != nil
	}
	d.After(lasting, func() { d.net.Meddle = meddle })
}

// drainHolders returns once a blob has left the servers that a read tries first: all three, unless it is coded.
func (d *downloader) drainHolders(blob record.BlobID) {
	holders := d.membersOf(blob)
	if g := d.config.Group(blob.Group()); g != nil && g.IsWide() {
		holders = g.Holders[:config.Copies]
	}
	for _, id := range holders {
		d.drain(d.node(id), 0)
	}
	d.await("draining a blob's holders", settleLimit, func() bool {
		return !slices.ContainsFunc(holders, func(id config.ServerID) bool {
			return slices.Contains(d.membersOf(blob), id) || d.hasPiece(d.node(id), blob)
		})
	})
}

// isReplaced reports whether some server has a later value of the key.
func (d *downloader) isReplaced(file *record.Record) bool {
	k := record.Key{Bucket: d.bucketID(d.keys[0]), Name: d.keys[0].Name}
	return slices.ContainsFunc(d.nodes, func(n *node) bool {
		st := d.view(n)
		return st != nil && d.recordOf(st, k).Origin.Above(file.Origin)
	})
}
