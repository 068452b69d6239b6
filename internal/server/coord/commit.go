package coord

import (
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
)

// send is the second half of rule 3: it waits for two owners of the window to sync the record.
// The record's bytes must already be durable on two of them.
func (o *op) send(r record.Record) error { return o.sendCommit(&wire.Commit{Record: r}) }

// sendCommit fills in where the commit belongs, and sends it.
func (o *op) sendCommit(c *wire.Commit) error {
	window := o.window
	c.Under, c.Key, c.Record.Stamp = o.under(), o.key, window.Num
	return o.broadcast(wire.Request{Commit: c}).
		quorum(func(id config.ServerID, reply *wire.Reply) bool { return window.Counts(id, reply.Since) })
}

// hold is the first half of rule 3 for bytes that are already stored somewhere: two owners of the window
// fetch what they lack from the holders, and raise the blobs' tags.
func (o *op) hold(blobs []record.Blob, holders []config.ServerID) error {
	if len(blobs) == 0 {
		return nil
	}
	hold := &wire.Hold{Key: o.key, Blobs: blobs, Tag: o.window.Num, Holders: holders}
	missing := map[config.ServerID]uint32{}
	stuck := 0
	p := o.broadcast(wire.Request{Hold: hold})
	p.abort = func() bool { return stuck >= 2*len(o.window.Owners) }
	return p.quorum(func(id config.ServerID, reply *wire.Reply) bool {
		if before, ok := missing[id]; ok && reply.Missing >= before {
			stuck++ // the blobs may have been superseded and dropped, which only a new query can tell
		} else if ok {
			stuck = 0
			o.progressed()
		}
		missing[id] = reply.Missing
		return reply.Missing == 0
	})
}

// recommit commits a record that a query has shown, bytes included.
func (o *op) recommit(r record.Record) error {
	if err := o.hold(r.OldBlobs, o.holders()); err != nil {
		return err
	}
	return o.sendCommit(&wire.Commit{Record: r, WriteBack: true})
}
