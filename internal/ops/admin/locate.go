package admin

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/env"
)

const (
	blobsPerQuestion = 4096
	partReaders      = 16
)

// Location says where a key's winning version is.
type Location struct {
	Bucket  string `json:"bucket"`
	Key     string `json:"key"`
	Version string `json:"version"`
	// VersionID is the id that S3 gives the version. If the key is Deleted, that is a delete marker.
	VersionID string `json:"version_id,omitempty"`
	Deleted   bool   `json:"deleted"` // the winner is a tombstone
	Size      int64  `json:"size"`
	// The servers that hold that version's record, those that hold any of its bytes, and those that did not answer.
	Record      []string `json:"record"`
	Bytes       []string `json:"bytes"`
	Unreachable []string `json:"unreachable"`
	// Copies is the fewest that any of its bytes has on the servers that answered. Coded bytes have none.
	Copies int `json:"copies"`
	// Spare is how many more of those servers can be lost, whichever they are, without its record or any of its bytes.
	// It is -1 if some cannot be had from them now. BytesSpare is the same for the bytes alone.
	Spare      int `json:"spare"`
	BytesSpare int `json:"bytes_spare"`
	// Blobs cover the file, in order. For a deleted file they are those that were found, with no offset or size.
	Blobs []BlobLocation `json:"blobs"`
	// ErasedBy is when a deleted file's bytes are due to be on no disk.
	ErasedBy time.Time `json:"erased_by,omitzero"`
}

// MarshalJSON leaves out the copies of a deleted file if none was found. Finding none is no proof of erasure:
// a piece that has been dropped stays on its disk until that space is punched or written again.
func (l *Location) MarshalJSON() ([]byte, error) {
	type fields Location
	shown := struct {
		*fields
		Copies     *int `json:"copies,omitempty"`
		Spare      *int `json:"spare,omitempty"`
		BytesSpare *int `json:"bytes_spare,omitempty"`
	}{(*fields)(l), &l.Copies, &l.Spare, &l.BytesSpare}
	if l.Deleted {
		shown.Spare, shown.BytesSpare = nil, nil
	}
	if l.Deleted && l.Copies == 0 {
		shown.Copies = nil
	}
	return json.Marshal(shown)
}

// countSpare counts no more copies of the record than a window has owners. Future owners copy it early, and cannot serve it alone.
func (l *Location) countSpare() { l.Spare = min(l.BytesSpare, len(l.Record)-1, len(config.Owners{})-1) }

// BlobLocation says which servers' disks hold a run of a file's bytes.
type BlobLocation struct {
	// ID and Group are empty for bytes that are in no group: those inside a record, and those of format 1.
	ID     string         `json:"id,omitempty"`
	Group  record.GroupID `json:"group,omitempty"`
	Offset int64          `json:"offset"`
	Size   int64          `json:"size"`
	Copies []string       `json:"copies"`
	// Code, such as "5+4", is given if any Shards were found. Those are in order of number.
	Code   string          `json:"code,omitempty"`
	Shards []ShardLocation `json:"shards,omitempty"`
	// Spare is as BytesSpare in a Location.
	Spare int `json:"-"`
}

// ShardLocation says that a server holds a shard.
type ShardLocation struct {
	Number int    `json:"number"`
	Server string `json:"server"`
}

// countSpare takes the servers with the most shards away first. It counts a shard at only one of its servers,
// and copies apart from shards, so it errs low while pieces are moving.
func (b *BlobLocation) countSpare(code config.Code) {
	held, left := map[string]int{}, 0
	for i, s := range b.Shards {
		if i == 0 || s.Number != b.Shards[i-1].Number {
			held[s.Server]++
			left++
		}
	}
	b.Spare = -1
	for _, most := range slices.Backward(slices.Sorted(maps.Values(held))) {
		if left >= code.K {
			b.Spare, left = b.Spare+1, left-most
		}
	}
	b.Spare = max(b.Spare, len(b.Copies)-1)
}

// locator asks every server, whatever the config says it should hold. One that fails to answer is not asked again.
type locator struct {
	*Client
	*Location
	servers []api.Server
	// codes has those of the wide groups, as the servers have told them.
	codes map[record.GroupID]config.Code
}

// Locate reads a key's winning version, and then asks every server what it holds of it.
func (c *Client) Locate(bucket, name string) (*Location, error) {
	return c.LocateVersion(bucket, name, record.VersionRef{})
}

// LocateVersion is Locate for any version. The zero VersionRef means the winning one.
func (c *Client) LocateVersion(bucket, name string, version record.VersionRef) (*Location, error) {
	if bucket == "" || name == "" {
		return nil, errors.New("a bucket and a key are needed")
	}
	routes, err := c.Routes(bucket)
	if err != nil {
		return nil, err
	}
	status, err := c.Status()
	if err != nil {
		return nil, err
	}
	file, err := c.resolve(status.Servers, record.Key{Bucket: routes[0].BucketID, Name: name})
	if err != nil {
		return nil, err
	}
	id := cmp.Or(version, file.Record.Version())
	if file, err = c.resolveVersion(status.Servers, file, version); err != nil {
		return nil, err
	}
	winner := file.Record
	if winner.Ballot.IsZero() {
		return nil, fmt.Errorf("bucket %q has no key %q", bucket, name)
	}
	l := &locator{Client: c, servers: status.Servers, codes: map[record.GroupID]config.Code{}, Location: &Location{
		Bucket: bucket, Key: name, Version: winner.Ballot.String(), Deleted: !winner.Live, Size: winner.Size,
		Bytes: []string{}, Unreachable: []string{}, Blobs: []BlobLocation{},
	}}
	l.Record, l.VersionID = l.holdersOfRecord(file), id.String()
	if !winner.Live {
		if within, err := time.ParseDuration(status.Settings["erase-within"]); err == nil && !winner.IsMarker() {
			l.ErasedBy = time.Unix(0, winner.Origin.Date()).Add(within).UTC()
		}
		l.findReplaced(file.Key)
		l.sumUp(status.Servers)
		return l.Location, nil
	}
	parts, err := l.parts(file)
	if err != nil {
		return nil, err
	}
	l.findBlobs(parts)
	l.sumUp(status.Servers)
	return l.Location, nil
}

// resolve returns the key's winner, whose Record is zero if it has none.
func (c *Client) resolve(servers []api.Server, key record.Key) (record.Entry, error) {
	reply, err := c.askAny(servers, wire.Request{Locate: &wire.Locate{Key: key, Resolve: true}})
	switch {
	case err != nil:
		return record.Entry{}, fmt.Errorf("reading the key: %w", err)
	case len(reply.Entries) == 0:
		return record.Entry{Key: key}, nil
	}
	return reply.Entries[0], nil
}

// resolveVersion returns a key's head, or the row that has a version of it.
func (c *Client) resolveVersion(servers []api.Server, head record.Entry, v record.VersionRef) (record.Entry, error) {
	history := head.Record.Head()
	id := history.Resolve(v)
	if v.IsZero() || (id == history.ID || id == head.Record.ShownID()) && !id.IsZero() {
		return head, nil
	}
	if !id.IsZero() && head.Record.History != nil && (history.Covers(id) || history.HasCopies) {
		row, err := c.resolve(servers, head.Key.Row(id))
		if err != nil || row.Record.HasVersion() && history.Covers(row.Record.VersionID()) {
			return row, err
		}
	}
	return head, fmt.Errorf("the key %q has no version %s", head.Key.Name, v)
}

// ask passes on each answer.
func (l *locator) ask(req wire.Request, answer func(server string, reply *wire.Reply)) {
	var answered []api.Server
	for i, reply := range l.askAll(l.servers, req) {
		s := l.servers[i]
		if reply == nil {
			l.Unreachable = append(l.Unreachable, s.Name)
			continue
		}
		answered = append(answered, s)
		answer(s.Name, reply)
	}
	l.servers = answered
}

func (l *locator) holdersOfRecord(e record.Entry) []string {
	holders := []string{}
	l.ask(wire.Request{Locate: &wire.Locate{Key: e.Key}}, func(server string, reply *wire.Reply) {
		if reply.Locate.Ballot == e.Record.Ballot {
			holders = append(holders, server)
		}
	})
	return holders
}

func (l *locator) holdersOfOldBlobs(e record.Entry) []string {
	holders := []string{}
	l.ask(wire.Request{Locate: &wire.Locate{Key: e.Key, Blobs: e.Record.OldBlobs}}, func(server string, reply *wire.Reply) {
		if reply.Locate.HasBlobs {
			holders = append(holders, server)
		}
	})
	return holders
}

// parts returns the records that have or name a file's bytes: those of its parts, or else its own.
func (l *locator) parts(file record.Entry) ([]record.Entry, error) {
	m := file.Record.Manifest
	if m == nil {
		return []record.Entry{file}, nil
	}
	upload := record.Upload{File: file.Key.OfBytes().Name, ID: m.Upload}
	parts, failures := make([]record.Entry, len(m.Parts)), make([]error, len(m.Parts))
	indexes := make([]int, len(m.Parts))
	for i := range indexes {
		indexes[i] = i
	}
	env.Each(l.rt, indexes, partReaders, func(i int) {
		parts[i], failures[i] = l.resolve(l.servers, record.Key{Bucket: file.Key.Bucket, Name: upload.PartName(m.Parts[i])})
	})
	for i, part := range parts {
		switch {
		case failures[i] != nil:
			return nil, fmt.Errorf("part %d: %w", m.Parts[i].Number, failures[i])
		case !part.Record.Live:
			return nil, fmt.Errorf("part %d is gone, as it is when the file has just been replaced; try again", m.Parts[i].Number)
		}
	}
	return parts, nil
}

func (l *locator) findBlobs(parts []record.Entry) {
	var offset int64
	add := func(b BlobLocation) {
		b.Offset = offset
		offset += b.Size
		l.Blobs = append(l.Blobs, b)
	}
	var ids []record.BlobID
	places := map[record.BlobID]int{}
	for _, part := range parts {
		switch r := part.Record; {
		case r.IsInline():
			add(BlobLocation{Size: r.Size, Copies: l.holdersOfRecord(part)})
		case len(r.OldBlobs) > 0:
			add(BlobLocation{Size: r.Size, Copies: l.holdersOfOldBlobs(part)})
		}
		for _, b := range part.Record.Blobs {
			ids, places[b.ID] = append(ids, b.ID), len(l.Blobs)
			add(BlobLocation{ID: fmt.Sprintf("%x", b.ID[:]), Group: b.ID.Group(), Size: b.Size, Copies: []string{}})
		}
	}
	l.findPieces(ids, places)
}

// findReplaced finds the blobs that a deleted file had, by the notes that its owners keep until those are dropped.
func (l *locator) findReplaced(k record.Key) {
	var ids []record.BlobID
	places := map[record.BlobID]int{}
	l.ask(wire.Request{Locate: &wire.Locate{Key: k, Replaced: true}}, func(_ string, reply *wire.Reply) {
		for _, id := range reply.Locate.Replaced {
			if _, known := places[id]; !known {
				ids, places[id] = append(ids, id), len(l.Blobs)
				l.Blobs = append(l.Blobs, BlobLocation{ID: fmt.Sprintf("%x", id[:]), Group: id.Group()})
			}
		}
	})
	l.findPieces(ids, places)
	l.Blobs = slices.DeleteFunc(l.Blobs, func(b BlobLocation) bool { return len(b.Copies)+len(b.Shards) == 0 })
}

// findPieces takes the place of each blob in Blobs. It asks for the shards after the copies, so it misses no blob that is being coded.
func (l *locator) findPieces(ids []record.BlobID, places map[record.BlobID]int) {
	l.askForPieces(ids, func(id record.BlobID, server string) {
		b := &l.Blobs[places[id]]
		b.Copies = append(b.Copies, server)
	})
	var shards []record.BlobID
	for _, id := range ids {
		code := l.codes[id.Group()]
		for number := range code.K + code.M {
			shards = append(shards, id.Shard(number))
		}
	}
	l.askForPieces(shards, func(id record.BlobID, server string) {
		b := &l.Blobs[places[id.Blob()]]
		b.Code, b.Shards = l.codes[id.Group()].String(), append(b.Shards, ShardLocation{id.Kind().Number(), server})
		slices.SortStableFunc(b.Shards, func(x, y ShardLocation) int { return x.Number - y.Number })
	})
}

func (l *locator) askForPieces(ids []record.BlobID, found func(id record.BlobID, server string)) {
	for page := range slices.Chunk(ids, blobsPerQuestion) {
		l.ask(wire.Request{HasPieces: &wire.HasPieces{Blobs: page}}, func(server string, reply *wire.Reply) {
			for _, c := range reply.Codes {
				l.codes[c.Group] = c.Code
			}
			for i, has := range reply.Has {
				if has {
					found(page[i], server)
				}
			}
		})
	}
}

func (l *locator) sumUp(servers []api.Server) {
	holds := map[string]bool{}
	for i := range l.Blobs {
		b := &l.Blobs[i]
		b.countSpare(l.codes[b.Group])
		if i == 0 {
			l.Copies, l.BytesSpare = len(b.Copies), b.Spare
		}
		l.Copies, l.BytesSpare = min(l.Copies, len(b.Copies)), min(l.BytesSpare, b.Spare)
		for _, server := range b.Copies {
			holds[server] = true
		}
		for _, shard := range b.Shards {
			holds[shard.Server] = true
		}
	}
	l.countSpare()
	for _, s := range servers {
		if holds[s.Name] {
			l.Bytes = append(l.Bytes, s.Name)
		}
	}
}
