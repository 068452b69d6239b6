package standby

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"

	"baton.example/baton/internal/ops/remote"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
)

const (
	// partitions is how many parts the buckets are dealt into, and so how many workers have work.
	// Each part costs the source a request to every server in each pass.
	partitions = 8

	// The files of config.StandbyBucket are this one, and one for each partition.
	pairingFile = "source"
	// summaryHeader repeats a partition's summary, so that a HEAD is enough to watch it.
	summaryHeader = "X-Amz-Meta-Summary"
)

// pairing says that a standby may follow a source in one term: it holds nothing that the source has never had.
type pairing struct {
	Term   config.Version `json:"term"`
	Source uint64         `json:"source"`
	// Released is by the later of the sites' clocks. An older file of the source may replace one that is dated before it.
	Released time.Time `json:"released"`
}

func pairingOf(standby, source *config.Config) pairing {
	return pairing{Term: standby.Site.RoleAt, Source: source.Cluster.Random}
}

func partitionFile(part int) string { return fmt.Sprint("partition-", part) }

// load returns an empty ETag, and leaves into alone, if there is no such file.
func (s *Site) load(ctx context.Context, name string, into any) (etag string, _ error) {
	file, err := s.Store.Get(remote.Impatient(ctx), remote.Read{Bucket: config.StandbyBucket, Key: name})
	if remote.StatusOf(err) == http.StatusNotFound {
		return "", nil
	} else if err != nil {
		return "", s.failure(err)
	}
	defer file.Close()
	text, err := io.ReadAll(file)
	if err == nil {
		err = json.Unmarshal(text, into)
	}
	return file.ETag, s.failure(err)
}

// store replaces the file that load has found.
func (s *Site) store(ctx context.Context, name, etag string, header http.Header, text []byte) (string, error) {
	w := remote.Write{Bucket: config.StandbyBucket, Key: name, Header: header, IfETag: etag, IfAbsent: etag == ""}
	etag, err := s.Store.Put(remote.Impatient(ctx), w, bytes.NewReader(text), nil)
	return etag, s.failure(err)
}

func isOvertaken(err error) bool {
	return remote.StatusOf(err) == http.StatusPreconditionFailed || remote.HasCode(err, "NoSuchKey")
}

func (s *Site) failure(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s: %w", s.Name, err)
}

// pair stores a pairing, unless a later one is there.
func (s *Site) pair(ctx context.Context, want pairing) error {
	text, err := json.Marshal(want)
	if err != nil {
		return err
	}
	if err := s.Store.CreateBucket(remote.Impatient(ctx), config.StandbyBucket); err != nil {
		return s.failure(err)
	}
	for {
		var has pairing
		etag, err := s.load(ctx, pairingFile, &has)
		if err != nil || has.Term > want.Term || has.Term == want.Term && !has.Released.Before(want.Released) {
			return err
		}
		if _, err = s.store(ctx, pairingFile, etag, nil, text); !isOvertaken(err) {
			return err
		}
	}
}

// release pairs To, and lets go of all the files that it has now (rule S4). Either site's clocks may have dated those.
func (p Pair) release(ctx context.Context, own, source *config.Config) error {
	ofSource, sourceErr := p.From.clusterTime(ctx)
	ofOwn, err := p.To.clusterTime(ctx)
	if err := cmp.Or(sourceErr, err); err != nil {
		return err
	}
	want := pairingOf(own, source)
	want.Released = later(ofSource, ofOwn).Add(remote.RipeAge)
	return p.To.pair(ctx, want)
}

func (s *Site) clusterTime(ctx context.Context) (time.Time, error) {
	file, err := s.Store.Head(remote.Impatient(ctx), config.StandbyBucket, pairingFile)
	if err != nil {
		return time.Time{}, s.failure(err)
	}
	date, err := http.ParseTime(file.Header.Get("Date"))
	return date, s.failure(err)
}

// isReleased reports whether an older record of the source may replace one of the standby's. What a client has written
// there is from before the pairing, whatever its date.
func isReleased(present *record.Record, before time.Time) bool {
	isClients := present.From == nil || present.From.Origin == present.Origin
	return !before.IsZero() && (isClients || time.Unix(0, present.Origin.Date()).Before(before))
}

// encode counts a save, so that no two have the same ETag.
func (s *saved) encode() (http.Header, []byte, error) {
	s.Saves++
	head, err := json.Marshal(s.summary)
	if err != nil {
		return nil, nil, err
	}
	text, err := json.Marshal(s)
	return http.Header{summaryHeader: {string(head)}}, text, err
}

// summaries has a zero summary for each partition that has not begun in this term.
func (s *Site) summaries(ctx context.Context, term config.Version) (all [partitions]summary, _ error) {
	err := eachPartition(ctx, func(ctx context.Context, part int) error {
		file, err := s.Store.Head(remote.Impatient(ctx), config.StandbyBucket, partitionFile(part))
		if file.Exists() {
			err = json.Unmarshal([]byte(file.Header.Get(summaryHeader)), &all[part])
		}
		if all[part].Term != term {
			all[part] = summary{}
		}
		return s.failure(err)
	})
	return all, err
}

func eachPartition(ctx context.Context, do func(ctx context.Context, part int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	for part := range partitions {
		group.Go(func() error { return do(ctx, part) })
	}
	return group.Wait()
}
