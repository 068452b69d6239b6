package ledger

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/feed"
	"baton.example/baton/internal/proto/wire"
)

const (
	witnessTimeout = time.Second
	// beyondAll makes a Watch return nothing but the receiver's version.
	beyondAll config.Version = math.MaxInt64
)

// inquiry asks the servers whether a history may begin the next epoch. How many must answer depends on the members' archives.
//
//	a majority are whole     half of the servers, by number or by weight, if none contradicts the best archive
//	a majority are there     all but one, since two have noted each version. Or, if one archive is whole, so many that
//	                         one has noted each version that it lacks (canVouch). No note may be beyond the best archive.
//	else                     all. Disks have been lost or rolled back, or the members are new. The best copy anywhere is taken,
//	                         and only hearing from everyone proves that there is no better one.
//
// Servers that have left are never waited for. Those that were replaced are asked for no notes, so only the last case waits for them.
type inquiry struct {
	net                wire.Network
	log                *slog.Logger
	members, witnesses []string
	present, absent    []answer[status]

	// As of the last askServers:
	noted    feed.Note                // the latest of all notes
	reached  []string                 // the addresses of those that answered
	informed map[config.ServerID]bool // those of them that have a config. An empty disk has lost its note too.
}

// confirm returns h or what must take its place, with the config at its end, or what the members must wait for.
func (q *inquiry) confirm(h history) (history, *config.Config, error) {
	heard, archived := config.Version(0), h.Members
	for _, p := range q.present {
		heard = max(heard, p.value.Heard)
	}
	archives := count(q.present, stands(whole)) + count(q.present, stands(inDoubt))
	rebuilding := archives < majority(q.members) || !slices.Equal(archived, q.members)

	// A copy taken from a server can name more servers, which may have better copies still.
	for from := h.version(); ; rebuilding = true {
		c, hashes, err := h.replay()
		if err != nil {
			return h, nil, err
		}
		if err := q.checkDeparted(c, archived); err != nil {
			return h, nil, err
		}
		answered, silent := q.askServers(c)
		if len(answered) == 0 {
			return h, nil, fmt.Errorf("no server answers: %s", describe(silent))
		}
		top := slices.MaxFunc(answered, func(a, b answer[config.Version]) int { return cmp.Compare(a.value, b.value) })
		covered, err := q.covers(h, hashes, top)
		if err != nil {
			return h, nil, err
		}
		if !covered {
			if h, err = q.download(top); err != nil {
				return h, nil, err
			}
			if c.Cluster.Differs(h.cluster()) {
				return h, nil, fmt.Errorf("the server %s has the config of another cluster: give it or the members the right directories, and restart the members", top.address)
			}
			continue
		}
		if err := q.checkList(c, archived); err != nil {
			return h, nil, err
		}
		if err := q.enough(c, rebuilding, len(answered), silent); err != nil {
			return h, nil, err
		}
		if !rebuilding && q.noted.Beyond(uint64(h.Epoch), h.version()) {
			continue // the archives have gone back
		}
		if heard > h.version() {
			return h, nil, fmt.Errorf("a server has config version %d, and the witnesses have only %d: add it to --witnesses", heard, h.version())
		}
		if rebuilding && h.version() > 0 {
			h.Epoch = max(h.Epoch, firstEpochAt(h.version()))
			q.log.Warn("the members were new or had lost config, so every server has been asked for it", "had", from, "config", h.version())
		}
		return h, c, nil
	}
}

// checkList tells a change of the list from former members that have started again with their old flags.
// A removed member returns only beside the archive of a present one, or once those are declared lost.
// archived is the list of the best archive.
func (q *inquiry) checkList(c *config.Config, archived []string) error {
	named := q.controls(c)
	i := slices.IndexFunc(q.members, func(m string) bool { return slices.Contains(named.Removed, m) })
	if i >= 0 && !slices.Equal(archived, named.Members) && len(q.departed(named.Members)) > 0 {
		return fmt.Errorf("%s has been removed, and the control members are now %s: stop it for good, or declare those lost with `baton control recover`",
			q.members[i], strings.Join(named.Members, ","))
	}
	return q.checkDeparted(c, named.Members)
}

// controls returns the latest list of members, which the servers note before the config names it.
func (q *inquiry) controls(c *config.Config) config.Controls {
	if l := q.noted.List; l.Epoch > 0 && (c.Version <= l.After || len(c.Controls.Members) == 0) {
		return l.Controls
	}
	return c.Controls
}

// noteList has every server note a change of the list, and returns the epoch to found, which is no lower than least.
// From then on no server takes a version from the former members, or lets them found an epoch.
func (q *inquiry) noteList(c *config.Config, archived []string, least epoch) (epoch, error) {
	named := q.controls(c)
	differs := func(list []string) bool { return len(list) > 0 && !slices.Equal(list, q.members) }
	if !differs(archived) && !differs(named.Members) {
		return least, nil
	}
	// The leap outranks an epoch that the former members may be founding at this moment.
	list := feed.List{Controls: named.Then(archived).Then(q.members), Epoch: uint64(least + firstEpochAt(1)), After: c.Version}
	failed := slices.DeleteFunc(askAll(q.reached, func(address string) (config.Version, error) {
		held, v, err := note(q.net, address, feed.Note{List: list})
		if err == nil && (v > c.Version || held.List.Epoch > 0 && !slices.Equal(held.List.Members, q.members)) {
			err = errors.New("it has heard from other members meanwhile")
		}
		return v, err
	}), func(a answer[config.Version]) bool { return a.err == nil })
	if len(failed) > 0 {
		return 0, fmt.Errorf("every server must note the new list of members; missing: %s", describe(failed))
	}
	return epoch(list.Epoch), nil
}

// departed returns the members of an earlier list that have no part in the next epoch, and are not declared lost.
func (q *inquiry) departed(former []string) []string {
	return slices.DeleteFunc(slices.Clone(former), func(m string) bool { return slices.Contains(q.members, m) || q.lost(m) })
}

// checkDeparted makes sure that the members of the last epoch who have no part in the next one have stopped.
// If every server has moved away to these members, it is enough that they do not answer: nobody is left for them to serve.
func (q *inquiry) checkDeparted(c *config.Config, former []string) error {
	running := slices.DeleteFunc(askAll(q.departed(former), func(address string) (status, error) {
		s, err := statusCommand().call(q.net, address, nil)
		return s, cmp.Or(err, errOtherMembers)
	}), isStopped)
	if len(running) > 0 && q.allHaveMoved(c) {
		running = slices.DeleteFunc(running, func(a answer[status]) bool { return !hasOtherMembers(a) })
	}
	if len(running) > 0 {
		return fmt.Errorf("former members must be stopped, or declared lost with `baton control recover`: %s", describe(running))
	}
	return nil
}

func (q *inquiry) enough(c *config.Config, rebuilding bool, answered int, silent []answer[config.Version]) error {
	// The config keeps the servers that are gone for ever, and in time they outnumber the others.
	gone := leftServers(c)
	if !rebuilding {
		gone = unneededServers(c)
	}
	silent = slices.DeleteFunc(slices.Clone(silent), func(a answer[config.Version]) bool { return gone[a.address] })
	awaited := slices.DeleteFunc(slices.Collect(c.Servers()), func(s *config.Server) bool { return gone[label(s.Name, s.Address)] })
	informed := func(s *config.Server) bool { return q.informed[s.ID] }
	wholes := count(q.present, stands(whole))
	vouched := wholes >= majority(q.members) || wholes > 0 && canVouch(c.Voters(), informed)
	switch {
	case rebuilding:
	case len(silent) > answered && !canShow(awaited, informed):
		return fmt.Errorf("half of the servers must confirm the config; missing: %s", describe(silent))
	case len(silent) > 1 && !vouched:
		return fmt.Errorf("most members are down or have rebooted, so all servers but one must answer or be declared lost with `baton control recover`; missing: %s", describe(silent))
	default:
		return nil
	}
	if c.Version == 0 {
		if len(q.absent) > 0 {
			return fmt.Errorf("a new cluster needs every control member; missing: %s", describe(q.absent))
		}
		if len(silent) > 0 {
			return fmt.Errorf("a new cluster needs every witness; missing: %s", describe(silent))
		}
		return nil
	}
	// A member that is running out of reach may still be giving servers versions that nobody here has.
	unknown := slices.DeleteFunc(slices.Clone(q.absent), func(a answer[status]) bool {
		return isStopped(a) || q.lost(a.address)
	})
	const problem = "the members are new or have lost config, so %s must answer or be declared lost with `baton control recover`; missing: %s"
	if len(unknown) > 0 {
		return fmt.Errorf(problem, "every control member", describe(unknown))
	}
	if len(silent) > 0 {
		return fmt.Errorf(problem, "every server", describe(silent))
	}
	return nil
}

// unneededServers returns the labels of the servers that have been drained or replaced, and that no route or group needs any more.
func unneededServers(c *config.Config) map[string]bool {
	routes, voters, unneeded := slices.Collect(c.Routes()), c.Voters(), map[string]bool{}
	for s := range c.Servers() {
		unneeded[label(s.Name, s.Address)] = !slices.Contains(voters, s) && !c.IsMember(s.ID) && !slices.ContainsFunc(routes, func(r *config.Route) bool { return r.Names(s.ID) })
	}
	return unneeded
}

// leftServers returns those of the unneededServers that were drained. One that was only replaced may come back.
func leftServers(c *config.Config) map[string]bool {
	left := unneededServers(c)
	for s := range c.Servers() {
		if s.Leaves == 0 {
			delete(left, label(s.Name, s.Address))
		}
	}
	return left
}

// label is what messages call a server. A witness that the config does not know has no name.
func label(name, address string) string {
	if name == "" {
		return address
	}
	return name + " at " + address
}

func (q *inquiry) lost(name string) bool {
	return slices.ContainsFunc(q.present, func(p answer[status]) bool { return slices.Contains(p.value.Lost, name) })
}

// movedTo returns the address from which a server has called, if that is not the one in its config.
func (q *inquiry) movedTo(s *config.Server) (address string, moved bool) {
	for _, p := range q.present {
		address = cmp.Or(address, p.value.Moved[s.Name])
	}
	return address, address != ""
}

func (q *inquiry) allHaveMoved(c *config.Config) (all bool) {
	left := leftServers(c)
	for s := range c.Servers() {
		_, moved := q.movedTo(s)
		if !moved && !left[label(s.Name, s.Address)] && !q.lost(s.Name) && !q.lost(s.Address) {
			return false
		}
		all = all || moved
	}
	return all
}

// askServers asks the witnesses and the servers of c for their versions. It leaves out those that are silent and
// declared lost, unless there is no config yet: a declaration never starts a new history.
func (q *inquiry) askServers(c *config.Config) (answered, silent []answer[config.Version]) {
	names := map[string]string{}
	for _, address := range q.witnesses {
		names[address] = ""
	}
	for s := range c.Servers() {
		if _, moved := q.movedTo(s); !moved {
			names[s.Address] = s.Name
		}
	}
	for s := range c.Servers() {
		address, moved := q.movedTo(s)
		if !moved {
			continue
		}
		if former := names[address]; former != "" && !q.lost(former) {
			silent = append(silent, answer[config.Version]{address: label(former, address), err: errors.New("another server has its address")})
		}
		names[address] = s.Name
	}
	type testimony struct {
		note    feed.Note
		version config.Version
	}
	q.noted, q.reached, q.informed = feed.Note{}, nil, map[config.ServerID]bool{}
	for _, t := range askAll(slices.Sorted(maps.Keys(names)), func(address string) (t testimony, err error) {
		t.note, t.version, err = note(q.net, address, feed.Note{})
		return t, err
	}) {
		a := answer[config.Version]{t.address, t.value.version, t.err}
		switch name := names[a.address]; {
		case a.err == nil:
			answered, q.reached = append(answered, a), append(q.reached, a.address)
			q.noted, _ = q.noted.With(t.value.note)
			if s := c.ServerNamed(name); s != nil && a.value > 0 {
				q.informed[s.ID] = true
			}
		case c.Version > 0 && (q.lost(a.address) || name != "" && q.lost(name)):
		default:
			a.address = label(name, a.address)
			silent = append(silent, a)
		}
	}
	return answered, silent
}

var errForked = errors.New("its config has another history")

func watch(net wire.Network, address string, w wire.Watch, note []byte, timeout time.Duration) (*wire.Reply, error) {
	reply, err := call(net, address, &wire.Request{Watch: &w, Payload: note}, timeout)
	switch {
	case err != nil:
		return nil, err
	case reply.Status == wire.Conflict:
		return nil, errForked
	case reply.Status != wire.OK || reply.Watch == nil:
		return nil, fmt.Errorf("it gives no config: status %d %s", reply.Status, reply.Problem)
	}
	return reply, nil
}

// covers reports whether h extends the server's config, as far as h has the hashes to tell.
func (q *inquiry) covers(h history, hashes []config.Hash, server answer[config.Version]) (bool, error) {
	if server.value > h.version() || server.value < h.Base {
		return server.value < h.Base, nil
	}
	_, err := watch(q.net, server.address, wire.Watch{Have: server.value, Hash: hashes[server.value-h.Base]}, nil, witnessTimeout)
	if errors.Is(err, errForked) {
		return false, nil
	}
	return true, err
}

// download returns a server's config, at the version that it has claimed or a later one.
func (q *inquiry) download(server answer[config.Version]) (history, error) {
	c := &config.Config{}
	for c.Version < server.value {
		reply, err := watch(q.net, server.address, wire.Watch{Have: c.Version, Hash: c.Hash}, nil, transferTimeout)
		had := c.Version
		if err == nil && len(reply.Watch.Snapshot) > 0 {
			c, err = config.Decode(reply.Watch.Snapshot)
		}
		for i := 0; err == nil && i < len(reply.Watch.Deltas); i++ {
			c, _, err = c.Apply(reply.Watch.Deltas[i])
		}
		if err == nil && c.Version <= had {
			err = errors.New("it has less than it claimed")
		}
		if err != nil {
			return history{}, fmt.Errorf("copying the config from %s: %w", server.address, err)
		}
	}
	return history{Base: c.Version, Snapshot: c.Encode()}, nil
}
