package bench

import (
	"context"
	"encoding/xml"
	"errors"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"baton.example/baton/internal/check/history"
)

const (
	versionHeader   = "X-Baton-Version"
	versionIDHeader = "X-Amz-Version-Id"
	timingHeader    = "Server-Timing"
)

// file is what a read found.
type file struct {
	value history.Value
	etag  string
}

type putOptions struct {
	trickleUntil time.Time
	replace      *file // makes the put conditional
}

func (c *caller) put(id keyID, o putOptions) error {
	call := history.Value(c.calls.Add(1)) << callShift
	trickled := !o.trickleUntil.IsZero()
	if trickled {
		call |= trickledBit
	}
	return c.call(callOptions{extraTime: max(0, time.Until(o.trickleUntil))}, func(a *attempt) error {
		op := history.Op{Key: c.key(id), Kind: history.Put, Value: call + history.Value(a.number), Trickled: trickled}
		r := request{method: http.MethodPut, bucket: op.Key.Bucket, name: op.Key.Name, size: c.bodies.size(op.Value)}
		ctx, value := a.ctx, op.Value
		r.body = func() io.ReadCloser { return c.content(ctx, value, o.trickleUntil) }
		if o.replace != nil && o.replace.value == history.Absent {
			op.Condition, r.header = history.IfAbsent, http.Header{"If-None-Match": {"*"}}
		} else if o.replace != nil {
			op.Condition, op.Match, r.header = history.IfMatch, o.replace.value, http.Header{"If-Match": {o.replace.etag}}
		}
		c.ledger.send(id, op.Value)
		c.written.Add(r.size)
		return c.write(a, op, r)
	})
}

func (b *Bench) content(ctx context.Context, v history.Value, trickleUntil time.Time) io.ReadCloser {
	if trickleUntil.IsZero() {
		return b.bodies.open(v)
	}
	return &trickle{body: b.bodies.open(v), ctx: ctx, begin: time.Now(), end: trickleUntil}
}

func (c *caller) delete(id keyID) error {
	key := c.key(id)
	return c.call(callOptions{}, func(a *attempt) error {
		return c.write(a, history.Op{Key: key, Kind: history.Delete}, request{method: http.MethodDelete, bucket: key.Bucket, name: key.Name})
	})
}

func (c *caller) write(a *attempt, op history.Op, r request) error {
	op.Start = c.now()
	response, err := a.send(r)
	op.End, op.Outcome = c.now(), a.outcome(err)
	switch {
	case err == nil:
		_ = response.body.Close() // the status was the acknowledgement
		op.Version = response.version
		if c.checksVersions() {
			defer c.wroteVersion(a, op.Key, response.versionID)
		}
		if op.Kind == history.Put && !c.ledger.claim(op.Value, tagOf(response.etag, r.size)) {
			c.history.Add(history.Op{Key: op.Key, Kind: history.Head, Value: history.Garbled, Start: op.Start, End: op.End})
		}
	case op.Condition != history.Always && (asStatus(err).status == http.StatusPreconditionFailed || errorCode(err) == "NoSuchKey"):
		op.Outcome, err = history.ConditionFailed, nil
	}
	c.history.Add(op)
	return err
}

// read makes a GET or a HEAD. A HEAD does not learn the value.
func (c *caller) read(kind history.Kind, id keyID) (found file, err error) {
	key := c.key(id)
	r := request{method: kind.String(), bucket: key.Bucket, name: key.Name}
	err = c.call(callOptions{}, func(a *attempt) error {
		op := history.Op{Key: key, Kind: kind, Start: c.now()}
		found = file{}
		response, err := a.send(r)
		if err == nil {
			found.etag, op.Version = response.etag, response.version
			op.Value, err = c.inspect(kind, response)
			found.value, _ = op.Value, response.body.Close()
		} else if e := asStatus(err); e.Code == "NoSuchKey" || kind == history.Head && e.status == http.StatusNotFound {
			c.counters.misses.Add(1)
			err = nil
		}
		op.End, op.Outcome = c.now(), a.outcome(err)
		if kind == history.Head && op.Value != history.Absent {
			c.ledger.addHead(op)
		} else {
			c.history.Add(op)
		}
		return err
	})
	return found, err
}

// inspect returns the value that a GET brought, or the tag that a HEAD did.
func (c *caller) inspect(kind history.Kind, response answer) (history.Value, error) {
	claimed := tagOf(response.etag, response.size)
	if kind == history.Head {
		return history.Value(claimed), nil
	}
	value, err := c.bodies.identify(response.body, response.size)
	if err == nil && !c.ledger.claim(value, claimed) {
		value = history.Garbled
	}
	return value, err
}

// list reads one page.
func (c *caller) list(bucket, prefix, after string, limit int) (listing history.Listing, err error) {
	query := url.Values{"list-type": {"2"}, "prefix": {prefix}, "max-keys": {strconv.Itoa(limit)}}
	if after != "" {
		query.Set("start-after", after)
	}
	err = c.call(callOptions{}, func(a *attempt) error {
		listing = history.Listing{Bucket: bucket, Prefix: prefix, After: after, Start: c.now()}
		response, err := a.send(request{method: http.MethodGet, bucket: bucket, query: query})
		if err != nil {
			return err
		}
		var page page
		text, err := response.readAll()
		if err = errors.Join(err, xml.Unmarshal(text, &page)); err != nil {
			return err
		}
		listing.End, listing.Truncated = c.now(), page.IsTruncated
		for _, e := range page.Contents {
			listing.Entries = append(listing.Entries, history.Entry{Name: e.Key, Value: history.Value(tagOf(e.ETag, e.Size))})
		}
		c.ledger.addListing(listing)
		return nil
	})
	return listing, err
}

func (c *caller) listAll(bucket string) error {
	for after := ""; ; {
		page, err := c.list(bucket, c.prefix, after, 1000)
		if err != nil || !page.Truncated {
			return err
		}
		if len(page.Entries) == 0 || page.Entries[len(page.Entries)-1].Name <= after {
			return errors.New("a page of bucket " + bucket + " is truncated, and names no file to go on from")
		}
		after = page.Entries[len(page.Entries)-1].Name
	}
}
