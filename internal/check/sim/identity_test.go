package sim

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"baton.example/baton/internal/check/history"
	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/format"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/server"
	"baton.example/baton/internal/server/access"
	"baton.example/baton/internal/server/identity"
	"baton.example/baton/internal/server/object"
	"baton.example/baton/internal/store/disk"
	"baton.example/baton/internal/store/records"
)

// labelled is a calm cluster of three servers with two disks each, and some blobs.
type labelled struct {
	*sim
	t *testing.T
}

// newLabelled starts a cluster. The disks of one that has no id are like those of format 2.
// Clusters of different seeds share their servers' names and their secret.
func newLabelled(t *testing.T, seed uint64, hasID bool) labelled {
	w := newWorld(t, seed)
	s := labelled{newSim(w, profile{servers: 3, zones: 3, controls: 1, syncTime: ms, furtherDisks: 1,
		settings: config.Settings{RenewEvery: time.Hour, Grace: time.Second, ReplaceAfter: time.Hour},
		tuning:   records.Tuning{SegmentSize: 64 << 10, Reserve: 256 << 10}}), t}
	s.startControlPlane()
	if !hasID {
		s.must(s.ledger.BeginAt(format.Newest))
	}
	s.startNodes()
	s.must(s.try(s.nodes[0], func(c *session) error { return c.CreateBucket("b") }))
	for i := range 20 {
		s.do(t, s.nodes[0], putOf("b", fmt.Sprint(i), 20<<10))
	}
	s.Run(2 * time.Second)
	return s
}

func (s labelled) must(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

// folders returns a machine's folders, with the records first.
func (n *node) folders() []*disk.Mem {
	all := []*disk.Mem{n.disk}
	for _, d := range n.disks() {
		all = append(all, d.Folder(piecesFolder))
	}
	return all
}

// setLabel replaces the label's file on a disk that no process is using.
func (s labelled) setLabel(folder *disk.Mem, content []byte) {
	s.outside.Do(time.Minute, func() {
		files, _ := folder.Mount(s.outside)
		f, err := files.Create(identity.FileName)
		if err == nil {
			err = errors.Join(f.WriteAt(0, content), f.Sync(), files.SyncDir())
		}
		if err != nil {
			s.t.Error(err)
		}
	})
}

// asOfFormat2 leaves a machine's folders with the labels that format 2 wrote, or with owner empty, with none.
func (s labelled) asOfFormat2(n *node, owner string) *node {
	for i, folder := range n.folders() {
		if i == 0 || owner == "" {
			s.setLabel(folder, nil)
		} else {
			s.setLabel(folder, []byte(owner+"\n"))
		}
	}
	return n
}

// expectRefusal starts a machine that must refuse, and must leave some of its disks untouched.
func (s labelled) expectRefusal(n *node, says string, untouched ...*disk.Mem) {
	s.t.Helper()
	var refusal error
	touched, registering := false, false
	n.refused = func(err error) { refusal = err }
	for _, d := range untouched {
		d.OnSync(func() { touched = true })
	}
	s.net.Meddle = func(p *world.Packet) {
		p.Lost = p.Lost || p.Request.Register != nil
		registering = registering || p.Request.Register != nil
	}
	s.boot(n)
	s.RunUntil(time.Minute, func() bool { return refusal != nil || registering })
	s.net.Meddle = nil
	s.kill(n)
	if refusal == nil || touched || !strings.Contains(refusal.Error(), says) {
		s.t.Fatalf("identity: want a refusal that says %q and changes nothing, got %v (changed: %v, registering: %v)", says, refusal, touched, registering)
	}
}

// expectTaken starts a server that must serve, and returns its labels.
func (s labelled) expectTaken(n *node) []identity.Folder {
	s.t.Helper()
	n.refused = func(err error) { s.t.Errorf("identity: %s is refused its own disks: %v", n.name, err) }
	s.boot(n)
	s.await("the boot", time.Minute, func() bool { return n.serving() || !n.up() })
	s.must(s.Err())
	if !n.serving() {
		s.t.FailNow()
	}
	return s.labelsOf(n)
}

func (s labelled) labelsOf(n *node) []identity.Folder { return s.foldersOf(s.copyOf(n), s.outside) }

func (s labelled) expectLabels(n *node) {
	s.t.Helper()
	for _, f := range s.labelsOf(n) {
		if l, ok := f.Label(); !ok || f.IsDamaged() || l.Server != n.name || l.Cluster != s.config.Cluster || l.Disk == 0 {
			s.t.Errorf("identity: %s has the label %q", f.Path, bytes.TrimSpace(f.Content))
		}
	}
}

// renamed returns a copy of a server's machine that starts under another name.
func (s labelled) renamed(n *node, name string) *node {
	c := s.copyOf(n)
	c.name = name
	return c
}

// adopt copies a machine of another cluster into this one's world.
func (s labelled) adopt(n *node) *node {
	c := s.copyOf(n)
	c.id = n.id
	return c
}

func TestAServerRefusesAnotherServersDisks(t *testing.T) {
	s := newLabelled(t, 1, true)
	s1, s2 := s.nodes[0], s.nodes[1]
	s.kill(s1)
	wrong := s.renamed(s1, "s1.example.com")
	s.expectRefusal(wrong, `belongs to the server "s1"`, wrong.disks()...)

	swapped := s.copyOf(s1)
	swapped.bays = s.copyOf(s2).bays
	s.expectRefusal(swapped, `s1/1 belongs to the server "s2"`, swapped.disks()...)

	twice := s.copyOf(s1)
	twice.bays = append(twice.bays, s.copyOf(s1).bays...)
	s.expectRefusal(twice, "s1/2 is a copy of s1/1", twice.disks()...)
	s.expectTaken(s1)
}

func TestAServerRefusesAnotherClustersDisks(t *testing.T) {
	s, theirs := newLabelled(t, 1, true), newLabelled(t, 2, true).nodes[0]
	s.kill(s.nodes[0])
	whole := s.adopt(theirs)
	s.expectRefusal(whole, "s1/records belongs to another cluster", whole.disks()...)

	old := s.asOfFormat2(s.adopt(theirs), "s1")
	old.disk = s.copyOf(s.nodes[0]).disk
	s.expectRefusal(old, "s1/1 belongs to another cluster", old.disks()...)

	s.expectRefusal(s.asOfFormat2(s.adopt(theirs), ""), "holds the config of another cluster")

	// While the controller is silent the disks speak for each other. If none can, the boot finds out.
	restartLedger := s.stopLedger()
	mixed := s.copyOf(s.nodes[0])
	mixed.bays = s.adopt(theirs).bays
	s.expectRefusal(mixed, "s1/1 belongs to another cluster than that of s1/records", mixed.disks()...)
	emptied := s.adopt(theirs)
	emptied.disk = disk.NewMem(s.Rand)
	s.After(3*time.Second, restartLedger)
	s.expectRefusal(emptied, "s1/1/pieces belongs to another cluster")
}

func TestDisksOfEarlierFormatsAreCheckedAndThenLabelled(t *testing.T) {
	s, other := newLabelled(t, 1, false), newLabelled(t, 2, false)
	s1, theirs := s.nodes[0], other.nodes[0]
	s.kill(s1)
	wrong := s.asOfFormat2(s.renamed(s1, "s1.example.com"), "s1")
	s.expectRefusal(wrong, `belongs to the server "s1"`, wrong.disks()...)
	wrong = s.asOfFormat2(s.renamed(s1, "s1.example.com"), "")
	s.expectRefusal(wrong, `s1.example.com/records belongs to the server "s1"`, wrong.bays[0].disk)
	s.expectRefusal(s.asOfFormat2(s.adopt(theirs), "s1"), "holds the config of another cluster")

	for i := range 50 { // the other cluster gets far ahead in its eras
		other.do(t, theirs, func(c *session) error { return c.CreateBucket(fmt.Sprint("more", i)) })
		other.do(t, theirs, putOf("b", fmt.Sprint(i), 20<<10))
	}
	other.Run(time.Second)
	mixed := s.copyOf(s1)
	mixed.bays = s.asOfFormat2(s.adopt(theirs), "s1").bays
	s.expectRefusal(mixed, "s1/1/pieces holds pieces of another cluster")

	// The names s1 and s3 are one bit apart, and so are s1 and r1, which no server has.
	swapped := s.asOfFormat2(s.copyOf(s1), "s1")
	swapped.bays = s.asOfFormat2(s.copyOf(s.nodes[2]), "s3").bays
	s.expectRefusal(swapped, `s1/1 belongs to the server "s3"`, swapped.bays[0].disk)
	s.expectTaken(s.asOfFormat2(s1, "r1"))
	s.expectLabels(s1)

	s.Run(5 * time.Second)
	late := s.copyOf(s1)
	s.must(s.ledger.Write(&config.Delta{Cluster: config.ClusterID{Random: 7, Upgraded: true}}))
	s.Run(5 * time.Second)
	if s.config.Cluster.IsZero() {
		t.Fatal("the cluster has not taken an id")
	}
	s.expectLabels(s1)
	s.kill(s1)
	s.load(s1, s1.bays[0], late.bays[0].disk)
	s.expectTaken(s1)
	s.expectLabels(s1)
}

// The two clusters have the same groups and eras, so only the other members can tell whose the blobs are.
func TestAnOldDiskIsTakenOnlyIfAnotherMemberHasItsBlobs(t *testing.T) {
	s, other := newLabelled(t, 1, false), newLabelled(t, 2, false)
	s.do(t, s.nodes[0], func(c *session) error { return c.CreateBucket("ahead") })
	for _, n := range s.nodes {
		s.kill(n)
		s.asOfFormat2(n, n.name)
	}
	mixed := s.copyOf(s.nodes[0])
	mixed.bays = s.asOfFormat2(s.adopt(other.nodes[0]), "s1").bays
	s.boot(s.nodes[1])
	s.boot(s.nodes[2])
	s.await("the boots of servers that ask each other", time.Minute, func() bool { return s.nodes[1].serving() && s.nodes[2].serving() })
	s.expectRefusal(mixed, "s1/1/pieces holds pieces of an earlier release that no other server")
	s.expectTaken(s.nodes[0])
	s.expectLabels(s.nodes[0])
}

func TestADamagedLabelIsNoStrangers(t *testing.T) {
	s := newLabelled(t, 1, true)
	n := s.nodes[0]
	sound := s.labelsOf(n)
	for i, folder := range n.folders() {
		s.kill(n)
		content := bytes.Clone(sound[i].Content)
		content[bytes.Index(content, []byte(`"s1"`))+2] ^= 2 // s3
		s.setLabel(folder, content)
		if got := s.expectTaken(n)[i].Content; !bytes.Equal(got, sound[i].Content) {
			t.Errorf("identity: the label was not mended: %q", got)
		}
		s.kill(n)
		s.setLabel(folder, bytes.ReplaceAll(sound[i].Content, []byte(`"s1"`), []byte(`"s3"`)))
		sound = s.expectTaken(n)
		s.expectLabels(n)
	}
}

// With the one other holder that it can reach, its own disk would make two.
func TestAReplacedProcessDoesNotCountItsOwnDisk(t *testing.T) {
	s := &script{sim: newLabelled(t, 1, true).sim, t: t, key: &key{Key: history.Key{Bucket: "b", Name: "k"}}}
	s.pBlob = 1
	n := s.nodes[0]
	old := s.replaceMachine(n)
	s.until("healing", func() bool { return n.serving() && !s.hasLost(n) })
	s.net.Meddle = func(p *world.Packet) { p.Lost = p.Lost || p.Request.PutCopy != nil && p.Reply == nil && p.To != "s2" }
	old.process.Resume()
	c := s.beginPut(old, false)
	s.wait(time.Minute)
	if c.Outcome == history.OK {
		t.Error("synced: the old process acknowledged a write that one holder has")
	}
}

// Its own disk may have voted for the write before it heard of its successor.
func TestAReplacedProcessAcknowledgesNoWriteThatItHadBegun(t *testing.T) {
	s, a, _, _ := trio(t)
	s.keepInline()
	held := true
	s.net.Meddle = func(p *world.Packet) { p.Lost = p.Lost || held && p.Request.Commit != nil }
	put := s.beginPut(a, false)
	s.wait(50 * ms)
	old := s.replaceMachine(a)
	s.until("the successor's boot", a.serving)
	old.process.Resume()
	s.until("the news", func() bool { return old.coord.Records.Peers.IsReplaced() })
	held = false
	s.wait(time.Minute)
	if put.Outcome == history.OK {
		t.Error("identity: a replaced process has acknowledged a write")
	}
}

func TestAReplacedProcessAcknowledgesNoTagsThatItHadBegun(t *testing.T) {
	s, a, _, _ := trio(t)
	s.do(t, a, putOf(filesBucket, "tagged", 1))
	held, acknowledged := true, false
	s.net.Meddle = func(p *world.Packet) { p.Reset = p.Reset || held && p.Request.Commit != nil }
	s.on(a, func(c *session) {
		_, err := c.SetTags(access.Caller{}, object.Read{Bucket: filesBucket, Key: "tagged"}, "a=1")
		acknowledged = err == nil
	})
	s.wait(50 * ms)
	a.coord.Records.Peers.Boot-- // as if it had heard of a later boot
	held = false
	s.wait(500 * ms)
	if acknowledged {
		t.Error("identity: a replaced process has acknowledged a change of tags")
	}
}

// claimName starts a process with an empty disk at another address, under a server's name.
func (s *sim) claimName(first *node, address string) (hasBooted func() bool) {
	second := &node{name: address, disk: disk.NewMem(s.Rand), process: s.NewProcess(address)}
	booted := false
	second.process.Go(func() {
		s.openStore(second)
		s.openPieces(second, &server.Erasure{})
		srv := server.New(server.Options{
			Runtime: second.process, Network: s.net.From(second.process), Store: second.store, Pieces: second.pieces, Log: quiet(),
			Name: first.name, Address: second.name, Controls: s.memberNames(),
		})
		s.net.Listen(second.process, srv.Handle)
		booted = srv.Boot() == nil
	})
	return func() bool { return booted }
}

func TestASecondProcessWaitsWhileTheFirstReports(t *testing.T) {
	s := newLabelled(t, 1, true)
	first, boot := s.nodes[0], s.config.Server(1).Boot
	booted := s.claimName(first, "elsewhere")
	s.Run(20 * time.Second)
	if s.config.Server(1).Boot != boot {
		t.Fatal("identity: a second process has taken the name of one that is reporting")
	}
	first.process.Pause()
	reconnect := s.net.Cut("c1", first.name)
	s.await("the second process's boot", 10*time.Second, booted)
	s.Run(5 * time.Second)
	first.process.Resume()

	// A question under the new epoch waits for the config that deposes the process, and must then go unanswered.
	s.After(10*ms, reconnect)
	g := s.config.Group(s.config.LastGroup)
	s.outside.Do(time.Minute, func() {
		for range 2 {
			compare := &wire.Request{From: wire.Sender{Server: 2, Config: s.config.Version}, Compare: &wire.Compare{Group: g.ID, Epoch: g.Epoch}}
			reply, err := wire.Call(s.outside, s.net.From(s.outside), first.name, compare, 5*time.Second)
			if err != nil || reply.Status != wire.NotReady || !strings.Contains(reply.Problem, "a later process, at elsewhere") {
				t.Errorf("identity: the first process answers %+v, %v", reply, err)
			}
		}
	})
	s.must(s.Err())
}
