// Package server puts one storage server together: it boots, follows the config, reports to the controller,
// and hands each message to the part that answers it. It touches the machine only through its Options.
package server

import (
	"cmp"
	"log/slog"
	"sync"
	"sync/atomic"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/server/access"
	"baton.example/baton/internal/server/activity"
	"baton.example/baton/internal/server/audit"
	"baton.example/baton/internal/server/blob"
	"baton.example/baton/internal/server/blob/holder"
	"baton.example/baton/internal/server/blob/pushes"
	"baton.example/baton/internal/server/changes"
	"baton.example/baton/internal/server/coord"
	"baton.example/baton/internal/server/format1"
	"baton.example/baton/internal/server/handover"
	"baton.example/baton/internal/server/lifecycle"
	"baton.example/baton/internal/server/limit"
	"baton.example/baton/internal/server/meter"
	"baton.example/baton/internal/server/object"
	"baton.example/baton/internal/server/owner"
	"baton.example/baton/internal/server/peers"
	"baton.example/baton/internal/server/quota"
	"baton.example/baton/internal/server/reclaim"
	"baton.example/baton/internal/server/upload"
	"baton.example/baton/internal/store/pieces"
	"baton.example/baton/internal/store/records"
	"baton.example/baton/internal/sys/env"
	"baton.example/baton/internal/sys/pace"
)

const defaultScanPage = 2048

// Options describe a server.
type Options struct {
	Runtime env.Runtime
	Network wire.Network
	Store   *records.Store
	Pieces  *pieces.Store
	Log     *slog.Logger
	// LogCrowded, if set, keeps lifecycle rules from deleting while it reports true.
	LogCrowded func() bool
	// Tip may be nil. The disk is then in doubt after every restart.
	Tip Tip

	Name, Zone string
	Address    string   // where other servers reach it
	Endpoint   string   // where S3 clients do
	Domains    []string // what it adds to the cluster's
	Weight     float64  // its share of the data, relative to the other servers'
	Build      string   // names the program, for operators
	Controls   []string // the control members' addresses
	// SecretDigest stands for the cluster in the labels of its directories, until it has an id.
	SecretDigest uint64
	// BesideSecret says that a directory is on the file system that has the secret file.
	BesideSecret bool
	// KeepsPlainStore says that a store which was set aside is not encrypted.
	KeepsPlainStore bool

	// Unsupported ends the process. It is called if the cluster has a format that this program does not speak.
	Unsupported func(error)
	// Diskless ends the process too. It is called once the last disk for pieces has failed.
	Diskless func(error)
	// Traffic, if set, tells what the front end has lately served, for the controller to show.
	Traffic func() *wire.Traffic
	// Activity, if set, tells how quick its peers and disks have lately been, and answers `baton top` and `baton trace`.
	Activity *activity.Recorder
	// Busy, if set, returns the share of its cores that the process has wanted since the last call.
	Busy func() float64
	// Room, if set, lets background work go by the idle cores. See pace.Pacer.Adapt.
	Room func() pace.Room

	// Cores is how many the process may use. Zero is one.
	Cores int
	// ScanPage is how many keys one page of a scan holds. Zero is the default.
	ScanPage int
	// CacheBytes bounds the cache of blobs.
	CacheBytes uint64
	// PushBytes bounds the pool of gateways' pushes.
	PushBytes int64
	// RepairBytes bounds the pieces that are being fetched. Zero is the default.
	RepairBytes int64
}

// Server is safe for concurrent use.
type Server struct {
	Options
	// Expired counts what lifecycle rules have done here.
	Expired lifecycle.Totals

	tasks    *env.Group
	control  *wire.ControlPlane
	cadence  cadence // of the reports, whose task alone uses it
	follower *follower
	clock    *peers.ClusterClock
	// loadErr is why the stored config could not be read. Boot reports it.
	loadErr error
	// running is nil until the boot is registered and applied. Until then the server answers only Watch, and as interim (rule 8).
	running atomic.Pointer[running]
	interim atomic.Pointer[interim]
	ceiling struct {
		sync.Mutex // orders the calls of Tip.NoteCeiling
		withdrawn  bool
	}

	// KeepsExpiredStore says that a damaged store lies beside this one for longer than erase-within allows.
	KeepsExpiredStore atomic.Bool
}

// running holds the parts that exist once the server has an identity.
type running struct {
	peers    *peers.Peers
	owner    *owner.Owner
	handover *handover.Handover
	objects  *object.Service
	uploads  *upload.Service
	changes  *changes.Service
	blobs    *blob.Client
	holder   *holder.Holder
	pushes   *pushes.Pool
	coord    *coord.Coordinator
	old      *format1.Holder
	reclaim  *reclaim.Reclaimer
	audit    *audit.Auditor
	changed  *handover.Changes
	limits   *limit.Service
	meters   *meter.Service
	mux      wire.Mux

	registered record.Position // where the log stood at this boot
	stopping   atomic.Bool     // set once it is deposed
}

// New returns a server that has not booted.
func New(o Options) *Server {
	o.ScanPage = cmp.Or(o.ScanPage, defaultScanPage)
	s := &Server{Options: o, tasks: env.NewGroup(o.Runtime), control: wire.NewControlPlane(o.Runtime, o.Network, o.Controls)}
	s.clock = peers.NewClusterClock(o.Runtime)
	s.follower, s.loadErr = newFollower(o, s.tasks, s.configChanged)
	return s
}

// Boot registers this start in the config, and returns once the server is serving.
// It waits for the control plane for as long as that takes, or until Stop.
func (s *Server) Boot() error {
	if s.loadErr != nil {
		return s.loadErr
	}
	stored := s.follower.feed.Current()
	s.follower.start()
	self, err := s.register(stored)
	if err != nil {
		return err
	}
	s.learnTime(self.ID)
	// What the server does for other servers' files goes by the newest config, and so never waits for its own disk.
	feed, newest, reporter := s.follower.feed, s.follower.newest, s.tasks.NewSignal()
	r := &running{changed: handover.NewChanges(s.tasks), registered: self.Log}
	r.peers = s.newPeers(self)
	s.succeedInterim(r.peers)
	s.noteCeiling(0) // this boot takes no proposal under an earlier window
	r.owner, err = owner.Open(owner.Options{
		Runtime: s.Runtime, Store: s.Store, Feed: feed, Self: self.ID, Boot: self.Boot, Page: s.ScanPage, Cores: s.Cores,
		Fenced: r.changed.Fenced, Progressed: reporter.Notify, HasShownUp: r.peers.HasShownUp,
		BorrowBodies: func(entries []record.Entry) bool { return r.handover.BorrowBodies(entries) },
		RaiseCeiling: s.noteCeiling,
	})
	if err != nil {
		return err
	}
	r.blobs = blob.NewClient(blob.Options{Runtime: s.Runtime, Feed: newest, Peers: r.peers, CacheBytes: s.CacheBytes})
	r.pushes = pushes.NewPool(s.Runtime, s.PushBytes)
	r.coord = coord.New(coord.Options{
		Runtime: s.Runtime, Now: r.peers.ClusterTime, Feed: newest, Peers: r.peers, Control: s.control, CatchUp: s.follower.hear,
	})
	layout := blob.AppendExtents
	if format1.WasUsed(newest.Current()) {
		layout = format1.Reader{Coord: r.coord, Blobs: r.blobs}.AppendExtents
	}
	r.objects = object.New(object.Options{
		Records: r.coord, Blobs: r.blobs, Layout: layout, Gate: access.New(r.coord), Quotas: quota.New(r.coord),
		FreeParts: func(bucket record.BucketID, u record.Upload) { r.uploads.TidySoon(bucket, u) },
	})
	r.uploads = upload.New(r.objects)
	r.changes = changes.New(r.coord, r.objects.Gate)
	r.handover = handover.New(handover.Options{
		Runtime: s.Runtime, Tasks: s.tasks, Feed: feed, Owner: r.owner, Peers: r.peers, Changed: r.changed,
		Displace: r.coord.Displace, MarkBodyLost: r.coord.MarkBodyLost, Log: s.Log,
	})
	r.holder, err = holder.Open(holder.Options{
		Runtime: s.Runtime, Tasks: s.tasks, Peers: r.peers, Pieces: s.Pieces, Log: s.Log,
		Progressed: reporter.Notify, Diskless: s.Diskless, Memory: s.RepairBytes, Page: s.ScanPage,
		Inventory: storedInventory{s.Store},
		Judge:     func(held []pieces.Info) (_, _ []record.BlobID, _, _ int64) { return r.reclaim.Judge(held) },
	})
	if err != nil {
		return err
	}
	r.old, err = format1.Open(format1.Options{
		Runtime: s.Runtime, Tasks: s.tasks, Store: s.Store, Feed: feed, Peers: r.peers, Coord: r.coord, Blobs: r.blobs, Log: s.Log,
	})
	if err != nil {
		return err
	}
	r.reclaim = reclaim.New(reclaim.Options{
		Runtime: s.Runtime, Tasks: s.tasks, Peers: r.peers, Pieces: s.Pieces, Feed: feed, Owner: r.owner, Self: self.ID,
		Confirmed: r.coord.Confirmed, Log: s.Log,
		Expired: r.uploads.Expired, Tidy: r.uploads.Tidy,
	})
	r.audit = audit.New(audit.Options{Runtime: s.Runtime, Tasks: s.tasks, Feed: feed, Store: s.Store, Objects: r.objects, Stranded: r.holder.Stranded})
	if err := s.startLimits(r); err != nil {
		return err
	}
	r.register()
	// From here on every config change reaches configChanged. What came before is looked at once, whole.
	s.running.Store(r)
	s.configChanged(nil)
	r.handover.Start()
	r.holder.Start()
	r.old.Start()
	r.reclaim.Start()
	lifecycle.Start(lifecycle.Options{
		Runtime: s.Runtime, Tasks: s.tasks, Feed: feed, Owner: r.owner, Files: r.objects, Abort: r.uploads.Abort,
		Log: s.Log, LogCrowded: s.LogCrowded, Expired: &s.Expired,
	})
	r.audit.Start()
	s.tasks.Go(s.keepLabelled)
	if s.Room != nil {
		s.tasks.Go(func() { s.Store.Pacer.Adapt(s.tasks, s.Room) })
	}
	s.tasks.Go(func() { s.report(r, reporter) })
	return nil
}

func (s *Server) newPeers(self *config.Server) *peers.Peers {
	return peers.New(peers.Options{
		Runtime: s.Runtime, Network: s.Network, Feed: s.follower.feed, Newest: s.follower.newest, Self: self.ID, Boot: self.Boot,
		Head: s.head, Local: s.Handle, Pacer: s.Store.Pacer, Clock: s.clock, Behind: s.follower.behind,
	})
}

// configChanged is told of each new config, with the routes that changed, or nil if any may have.
func (s *Server) configChanged(routes []config.RouteID) {
	r := s.running.Load()
	if r == nil || s.stopIfDeposed(r) {
		return
	}
	r.holder.ConfigChanged()
	s.Store.SetEraseDeadline(s.follower.feed.Current().Settings.StoreDeadline())
	if routes == nil {
		routes = r.owner.Held()
		for route := range s.follower.feed.Current().Routes() {
			routes = append(routes, route.ID)
		}
	}
	for _, id := range routes {
		r.changed.Add(id)
	}
}

// Objects may be called once Boot has succeeded.
func (s *Server) Objects() *object.Service { return s.running.Load().objects }

// Uploads may be called once Boot has succeeded.
func (s *Server) Uploads() *upload.Service { return s.running.Load().uploads }

// Changes may be called once Boot has succeeded.
func (s *Server) Changes() *changes.Service { return s.running.Load().changes }

// Pushes may be called once Boot has succeeded.
func (s *Server) Pushes() *pushes.Pool { return s.running.Load().pushes }

// Holder may be called once Boot has succeeded.
func (s *Server) Holder() *holder.Holder { return s.running.Load().holder }

// Stop ends the background work. The caller closes the stores afterwards.
func (s *Server) Stop() { s.tasks.Stop() }
