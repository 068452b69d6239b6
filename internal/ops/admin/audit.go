package admin

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/env"
)

const (
	// mostNamed bounds the short and the unreachable files that an audit names. It names every lost one.
	mostNamed = 1000
	// pageTries bounds how often a page is checked for files that cannot be reached.
	pageTries = 3
	// statusEvery is how often an audit learns which servers are down.
	statusEvery = 5 * time.Second
	// repairStall is how long repair may get nowhere before an audit stops waiting for it.
	repairStall = 15 * time.Second
)

var errAuditAbandoned = errors.New("the audit was broken off")

// Audit checks files against what the holders of their blobs have.
type Audit struct {
	Bucket string // or empty for all
	Read   bool   // verify the bytes too
	// Hashes, if set, limits it to the routes that have some of these.
	Hashes *record.Span
	// Progress, if set, sees the counts after each page, and is told what the audit waits for, if anything. It must not block.
	Progress func(sofar *api.Audited, waiting string)
	// Abandoned, if set, reports whether to stop.
	Abandoned func() bool
	// through are control members, which are asked to pass a page's calls on once no server has checked it.
	through []string
}

// auditShare is the routes of one bucket that one server checks.
type auditShare struct {
	bucket string
	spans  []record.Span
}

// auditRun is one audit. Every server that is up works through its own shares, a page at a time, so the files' names
// and blobs never pass through the operator's machine or the controller.
type auditRun struct {
	*Client
	Audit
	version config.Version // no older than the routes

	mu       sync.Mutex
	result   api.Audited
	failure  error
	servers  []api.Server
	statusAt time.Duration
	// stalled is set once repair has been waited for in vain.
	stalled bool
	// way is the member that passed on the last page, or empty if that went straight to a server.
	way atomic.Pointer[string]
}

// Audit returns once every file has been checked. Files that are written meanwhile may be left out.
func (c *Client) Audit(order Audit) (*api.Audited, error) {
	routes, err := c.Routes(order.Bucket)
	if err != nil {
		return nil, err
	}
	if h := order.Hashes; h != nil {
		routes = slices.DeleteFunc(routes, func(r api.Route) bool { return r.To < h.From || r.From > h.To })
	}
	status, err := c.Status()
	if err != nil {
		return nil, err
	}
	r := &auditRun{Client: c, Audit: order, version: status.Version, servers: status.Servers, statusAt: c.rt.Elapsed()}
	r.result = api.Audited{Lost: []api.File{}, ShortFiles: []api.File{}, UnreachableFiles: []api.File{}}
	shares := shareOut(routes, status.Servers)
	env.Each(c.rt, status.Servers, len(status.Servers), func(s api.Server) {
		for _, share := range shares[s.Name] {
			if err := r.checkShare(s.Name, share); err != nil {
				r.mu.Lock()
				defer r.mu.Unlock()
				r.failure = cmp.Or(r.failure, fmt.Errorf("after %d files, bucket %q could not be checked: %w", r.result.Checked, share.bucket, err))
				return
			}
		}
	})
	if r.failure != nil {
		return nil, r.failure
	}
	for _, files := range [][]api.File{r.result.Lost, r.result.ShortFiles, r.result.UnreachableFiles} {
		slices.SortFunc(files, func(a, b api.File) int { return cmp.Or(cmp.Compare(a.Bucket, b.Bucket), cmp.Compare(a.Key, b.Key)) })
	}
	return &r.result, nil
}

// shareOut gives each route to one of its owners, since a server reads a bucket's records once for all the routes that it is asked for.
func shareOut(routes []api.Route, servers []api.Server) map[string][]auditShare {
	shares, load := map[string][]auditShare{}, map[string]int{}
	for _, s := range servers {
		load[s.Name] = 0
	}
	for _, r := range routes {
		name := servers[0].Name
		for _, owner := range r.Windows[0].Owners {
			if n, known := load[owner]; known && (n < load[name] || !slices.Contains(r.Windows[0].Owners, name)) {
				name = owner
			}
		}
		load[name]++
		if own := shares[name]; len(own) == 0 || own[len(own)-1].bucket != r.Bucket {
			shares[name] = append(own, auditShare{bucket: r.Bucket})
		}
		last := &shares[name][len(shares[name])-1]
		last.spans = append(last.spans, record.Span{Bucket: r.BucketID, From: r.From, To: r.To})
	}
	return shares
}

func (r *auditRun) checkShare(server string, share auditShare) error {
	q := wire.Audit{Bucket: share.spans[0].Bucket, Spans: share.spans, Config: r.version, Read: r.Read}
	for {
		page, err := r.decidedPage(server, q)
		if err != nil {
			return err
		}
		r.add(share.bucket, page)
		if page.Last {
			return nil
		}
		q.From = page.Next
	}
}

// decidedPage checks a page again after repair has come further, if some of its files could be neither found nor proved lost.
// While their pieces are being handed back, it goes on for as long as that gains files.
func (r *auditRun) decidedPage(server string, q wire.Audit) (*wire.AuditPage, error) {
	page, err := r.page(server, q)
	fewest := math.MaxInt
	for try, gained := 1, r.rt.Elapsed(); err == nil && len(page.Unreachable) > 0; {
		if page.Returning && r.rt.Elapsed()-gained < repairStall {
			env.Sleep(r.rt, time.Second)
		} else if try < pageTries && r.awaitRepair() {
			try++
		} else {
			break
		}
		earlier := page
		if page, err = r.page(server, q); err == nil {
			repaired := slices.DeleteFunc(earlier.Short, func(name string) bool { return !page.Last && name >= page.Next })
			page.Short = slices.Compact(slices.Sorted(slices.Values(append(page.Short, repaired...))))
			if len(page.Unreachable) < fewest {
				fewest, gained = len(page.Unreachable), r.rt.Elapsed()
			}
		}
	}
	return page, err
}

// page asks the server that has the share, and then others. Any server can check any page.
func (r *auditRun) page(preferred string, q wire.Audit) (*wire.AuditPage, error) {
	servers := r.currentServers()
	for _, s := range servers {
		if s.Health == api.Down {
			q.Down = append(q.Down, s.ID)
		}
	}
	first := max(slices.IndexFunc(servers, func(s api.Server) bool { return s.Name == preferred }), 0)
	var failure error
	for _, way := range r.ways() {
		reply, err := tryEach(slices.Concat(servers[first:], servers[:first]), func(s api.Server) (*wire.Reply, error) {
			q.ID = r.rt.Uint64()
			return r.poll(cmp.Or(way, s.Address), s.ID, q)
		})
		if err == nil {
			r.way.Store(&way)
			return reply.Audit, nil
		}
		failure = cmp.Or(failure, err)
	}
	return nil, failure
}

// ways returns the empty way, which is the straight one, and the members. The last that has worked comes first.
func (r *auditRun) ways() []string {
	all, first := append([]string{""}, r.through...), 0
	if last := r.way.Load(); last != nil {
		first = slices.Index(all, *last)
	}
	return slices.Concat(all[first:], all[:first])
}

// poll repeats a request for as long as the server says that it is at work. One that is only starting names a problem.
func (r *auditRun) poll(address string, server config.ServerID, q wire.Audit) (*wire.Reply, error) {
	for !r.abandoned() {
		reply, err := wire.Call(r.rt, r.net, address, &wire.Request{To: server, Audit: &q}, attempt)
		if err != nil || reply.Status != wire.NotReady || reply.Problem != "" {
			return reply, err
		}
	}
	return nil, errAuditAbandoned
}

func (r *auditRun) abandoned() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.failure != nil || r.Abandoned != nil && r.Abandoned()
}

// currentServers lets one task at a time fetch a new status. The others go on with the last.
func (r *auditRun) currentServers() []api.Server {
	r.mu.Lock()
	servers, due := r.servers, r.rt.Elapsed()-r.statusAt >= statusEvery
	if due {
		r.statusAt = r.rt.Elapsed()
	}
	r.mu.Unlock()
	if !due {
		return servers
	}
	status, err := r.pollStatus()
	if err != nil {
		return servers
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.servers = status.Servers
	return r.servers
}

// awaitRepair waits until every group is complete, which a verdict needs. It reports false once that has stopped coming nearer.
func (r *auditRun) awaitRepair() bool {
	var least [3]int64
	for began, gained := r.rt.Elapsed(), time.Duration(-1); !r.abandoned(); env.Sleep(r.rt, time.Second) {
		r.mu.Lock()
		r.stalled = r.stalled || r.rt.Elapsed()-max(began, gained) >= repairStall
		stalled := r.stalled
		r.mu.Unlock()
		if stalled {
			break
		}
		s, err := r.pollStatus()
		if err != nil {
			continue
		}
		if s.Groups.Incomplete == 0 {
			return true
		}
		left, first := [3]int64{int64(s.Groups.Incomplete)}, gained < 0
		for _, server := range s.Servers {
			left[1], left[2] = left[1]+int64(server.Unfinished), left[2]+server.MissingPieces
		}
		for i := range left {
			if first || left[i] < least[i] {
				least[i], gained = left[i], r.rt.Elapsed()
			}
		}
		r.mu.Lock()
		r.show(fmt.Sprintf("incomplete groups: %d %v", s.Groups.Incomplete, s.Troubles()))
		r.mu.Unlock()
	}
	return false
}

func (r *auditRun) add(bucket string, page *wire.AuditPage) {
	r.mu.Lock()
	defer r.mu.Unlock()
	name := func(files []api.File, keys []string, most int) []api.File {
		for _, key := range keys[:min(len(keys), most)] {
			n := record.ParseName(key)
			files = append(files, api.File{Bucket: bucket, Key: n.File, Version: n.Version().String()})
		}
		return files
	}
	a := &r.result
	a.Checked, a.Short, a.Unreachable = a.Checked+page.Checked, a.Short+len(page.Short), a.Unreachable+len(page.Unreachable)
	a.Lost = name(a.Lost, page.Lost, len(page.Lost))
	a.ShortFiles = name(a.ShortFiles, page.Short, mostNamed-len(a.ShortFiles))
	a.UnreachableFiles = name(a.UnreachableFiles, page.Unreachable, mostNamed-len(a.UnreachableFiles))
	r.show("")
}

// show needs mu.
func (r *auditRun) show(waiting string) {
	if r.Progress != nil {
		r.Progress(&r.result, waiting)
	}
}

// AuditAll audits every bucket, unless it is abandoned first. It is for the controller, which may reach no server.
func (c *Client) AuditAll(abandoned func() bool) (*api.Audited, error) {
	return c.Audit(Audit{Abandoned: abandoned, through: c.plane.Members()})
}
