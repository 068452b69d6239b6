package sim

import (
	"fmt"
	"log/slog"
	"strings"

	"baton.example/baton/internal/check/history"
	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
)

// The types named *Text format themselves only if a trace or a failure asks for it.

type ballotText record.Ballot

func (v ballotText) String() string {
	if record.Ballot(v).IsZero() {
		return "none"
	}
	return fmt.Sprintf("v%d.%d.%04x.%02x", v.Window, v.Counter, uint16(v.Write), uint8(v.Attempt))
}

type recordText struct{ *record.Record }

func (r recordText) String() string {
	if r.Ballot.IsZero() {
		return "<absent>"
	}
	text := "<tombstone"
	if r.Live {
		text = "<value " + r.Meta.ETag
	}
	text += fmt.Sprintf(" %v stamp %d", ballotText(r.Ballot), r.Stamp)
	if r.Origin != r.Ballot {
		text += fmt.Sprint(" origin ", ballotText(r.Origin))
	}
	if h := r.History; h != nil {
		text += fmt.Sprint(" version ", ballotText(h.ID))
		for _, id := range h.Gone {
			text += fmt.Sprint(" without ", ballotText(id))
		}
	}
	for _, b := range r.Blobs {
		text += " blob " + blobText(b.ID)
	}
	return text + ">"
}

type writeText struct{ *call }

func (c writeText) String() string {
	text := fmt.Sprintf("put %v of %d bytes in %v", c.Value, c.size, c.Key)
	if c.Kind == history.Delete {
		text = fmt.Sprint("delete ", c.Key)
	}
	if c.Condition != history.Always {
		text += fmt.Sprint(" if it holds ", c.Match)
	}
	return text
}

func describeHoldings(held []holding) (text string) {
	for _, h := range held {
		text += fmt.Sprintf("    %s has %v", h.name, recordText{&h.Record})
		for _, holders := range h.copies {
			text += ", a blob on"
			for _, n := range holders.whole {
				text += " " + n.name
			}
		}
		text += "\n"
	}
	return text
}

func describeRoute(r *config.Route) string {
	text := fmt.Sprintf("r%d (bucket %d) settled %d, all pulled %d:", r.ID, r.Span.Bucket, r.Settled, r.AllPulled)
	for _, w := range r.Windows {
		text += fmt.Sprintf(" w%d%v@%d", w.Num, w.Owners, w.FixedAt)
		if w.Loan {
			text += "(loan)"
		}
		if w.Closed {
			text += "(closed)"
		}
	}
	for _, p := range r.Planned {
		text += fmt.Sprintf(" planned%v", p.Owners)
	}
	for _, v := range r.Vouched {
		text += fmt.Sprintf(" vouched s%d@%d", v.Server, v.Boot)
	}
	return text
}

func (s *sim) describeRoutes() (text string) {
	for r := range s.config.Routes() {
		text += "    " + describeRoute(r) + "\n"
	}
	text += "   "
	for server := range s.config.Servers() {
		text += fmt.Sprintf(" %s(boot %d, lost %d, serving %v)", server.Name, server.Boot, server.Lost, s.node(server.ID).serving())
	}
	return text
}

func (s *sim) traceConfig(d *config.Delta, changed []config.RouteID) {
	if s.Trace == nil {
		return
	}
	for _, b := range d.Boots {
		s.Logf("config %d: %s boots (intact: %v)", s.config.Version, b.Name, b.Intact)
	}
	for g := range s.config.Groups() {
		if g.Epoch == config.Epoch(s.config.Version) && len(g.Faults())+len(d.HealMembers)+len(d.RecallMembers) > 0 {
			s.Logf("config %d: group %+v", s.config.Version, *g)
		}
	}
	for _, id := range changed {
		if r := s.config.Route(id); r == nil {
			s.Logf("config %d: r%d is gone", s.config.Version, id)
		} else {
			s.Logf("config %d: %s; the last starts in %v", s.config.Version, describeRoute(r), r.Last().Start.Std().Sub(s.Now()))
		}
	}
}

// tracePacket leaves out heartbeats and watches, which would drown the rest.
func (s *sim) tracePacket(p *world.Packet) {
	if s.Trace == nil {
		return
	}
	text, arrow := describeRequest(p.Request), "->"
	if text == "" {
		return
	}
	if p.Reply != nil {
		text, arrow = text+": "+describeReply(p.Reply), "=>"
	}
	switch {
	case p.Lost:
		text += "  LOST"
	case p.Reset:
		text += "  RESET"
	case p.Delay > ms:
		text += fmt.Sprintf("  LATE until %.6f", (s.Elapsed() + p.Delay).Seconds())
	}
	s.Logf("    %s %s %s  %s", p.From, arrow, p.To, text)
}

func describeUnder(u wire.Under) string {
	return fmt.Sprintf("r%d w%d floor %d", u.Route, u.Window, u.Floor)
}

func describeRequest(req *wire.Request) (text string) {
	switch {
	case req.Query != nil:
		text = fmt.Sprintf("query %s %s", describeUnder(req.Query.Under), req.Query.Key.Name)
		if q := req.Query; !q.Ballot.IsZero() {
			text += fmt.Sprint([...]string{wire.Propose: " proposing ", wire.Promise: " ballot ", wire.Turn: " turn "}[q.Intent], ballotText(q.Ballot))
		}
	case req.Commit != nil:
		text = fmt.Sprintf("commit %s %s %v", describeUnder(req.Commit.Under), req.Commit.Key.Name, recordText{&req.Commit.Record})
	case req.Many != nil:
		for _, one := range req.Each() {
			text += describeRequest(one) + "; "
		}
	case req.List != nil:
		text = fmt.Sprintf("list from %q", req.List.From)
		for _, u := range req.List.Routes {
			text += fmt.Sprintf(" (%s)", describeUnder(u))
		}
	case req.PutCopy != nil:
		text = fmt.Sprintf("put blob %s under epoch %d", blobText(req.PutCopy.Blob), req.PutCopy.Epoch)
	case req.PutPush != nil:
		text = fmt.Sprintf("put blob %s from its push under epoch %d", blobText(req.Copy().Blob), req.Copy().Epoch)
	case req.PutShard != nil:
		text = fmt.Sprintf("put %s under epoch %d", blobText(req.PutShard.Shard), req.PutShard.Epoch)
	case req.PutShards != nil:
		text = fmt.Sprintf("put under epoch %d:", req.PutShards.Epoch)
		for _, shard := range req.PutShards.Shards {
			text += " " + blobText(shard.ID)
		}
	case req.Coded != nil:
		text = fmt.Sprintf("%d blobs from %s on are coded under epoch %d", len(req.Coded.Blobs), blobText(req.Coded.Blobs[0]), req.Coded.Epoch)
	case req.GetCopy != nil:
		text = "get blob " + blobText(req.GetCopy.Blob)
	case req.Drop != nil:
		text = "drop"
		for _, id := range req.Drop.Blobs {
			text += " " + blobText(id)
		}
	case req.Scan != nil:
		text = "scan"
		if req.Scan.Pull {
			text = "pull"
		}
		for _, r := range req.Scan.Routes {
			text += fmt.Sprintf(" (%s after %d)", describeUnder(r.Under), r.Cursor.Log.Seq)
		}
	case req.Collect != nil:
		text = fmt.Sprint("collect ", req.Collect.Keys)
	case req.Witness != nil:
		text = fmt.Sprint("witness s", req.Witness.Server)
	case req.Bucket != nil:
		text = fmt.Sprintf("bucket %+v", *req.Bucket)
	case req.Report != nil && len(req.Report.Progress) > 0:
		text = fmt.Sprintf("report %+v", req.Report.Progress)
	}
	return text
}

func describeReply(r *wire.Reply) string {
	text := strings.TrimSpace(fmt.Sprint(r.Status, " ", r.Problem))
	if r.Since != 0 {
		text += fmt.Sprint(" since ", r.Since)
	}
	if r.Promised {
		text += " granted"
	}
	for i := range r.Entries {
		text += fmt.Sprint(" ", recordText{&r.Entries[i].Record})
		if !r.Entries[i].Promise.IsZero() {
			text += fmt.Sprint(" promise ", ballotText(r.Entries[i].Promise))
		}
	}
	if r.List != nil {
		text += fmt.Sprintf(" (hid %v, more %v, next %q)", r.List.Hid, r.More, r.List.Next)
		for _, v := range r.List.Routes {
			text += fmt.Sprintf(" (%v, since %d)", v.Status, v.Since)
		}
	}
	if r.Scan != nil {
		for _, v := range r.Scan.Routes {
			text += fmt.Sprintf(" (%v, since %d, to %d, done %v)", v.Status, v.Since, v.Cursor.Log.Seq, v.Done)
		}
		for _, d := range r.Scan.Digests {
			text += fmt.Sprintf(" %s=%v", d.Key.Name, ballotText(d.Ballot))
		}
	}
	return text
}

func quiet() *slog.Logger { return slog.New(slog.DiscardHandler) }

// logger sends a process's log to the trace, which has its own time.
func (s *sim) logger(name string) *slog.Logger {
	if s.Trace == nil {
		return quiet()
	}
	return slog.New(slog.NewTextHandler(logWriter{s.World, name}, &slog.HandlerOptions{
		ReplaceAttr: func(_ []string, a slog.Attr) slog.Attr {
			if a.Key == slog.TimeKey {
				return slog.Attr{}
			}
			return a
		},
	}))
}

type logWriter struct {
	w    *world.World
	name string
}

func (l logWriter) Write(line []byte) (int, error) {
	l.w.Logf("%s: %s", l.name, strings.TrimSpace(string(line)))
	return len(line), nil
}
