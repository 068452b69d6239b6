package backup

import (
	"fmt"
	"net/http"
	"reflect"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"baton.example/baton/internal/ops/remote"
)

// site is a cluster and its vault.
type site struct {
	t              *testing.T
	cluster, store *fakeStore
	// coder lends its compressors, which are slow to make.
	coder *Vault
	ticks *atomic.Int64
}

func newSite(t *testing.T) *site {
	coder, err := NewVault(nil, "vault")
	must(t, err)
	_, err = coder.pack("outside any bubble of synctest")
	must(t, err)
	return &site{t, newFakeStore(1), newFakeStore(2, "vault"), coder, new(atomic.Int64)}
}

func (s *site) clone(t *testing.T) *site {
	return &site{t, s.cluster.clone(), s.store.clone(), s.coder, s.ticks}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func same[T any](t *testing.T, what string, got, want T) {
	t.Helper()
	if !reflect.DeepEqual(got, want) {
		t.Fatalf("%s: got %.500s, want %.500s", what, fmt.Sprint(got), fmt.Sprint(want))
	}
}

func fails(t *testing.T, err error, want string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), want) {
		t.Fatalf("got the error %v, want %q", err, want)
	}
}

// options have a clock that moves by a second each time that it is read.
func (s *site) options(shard Shard) Options {
	return Options{Shard: shard, Transfers: 2, Now: func() time.Time { return time.Unix(s.ticks.Add(1), 0).UTC() }}
}

func (s *site) vault(meddle meddler) *Vault {
	v := *s.coder
	v.store = s.store.client(meddle)
	return &v
}

func (s *site) fill(bucket string, files int) {
	for i := range files {
		s.cluster.save(fmt.Sprintf("%s/%05d", bucket, i), fmt.Sprint(bucket, i))
	}
}

// addsOnly is a key that may neither delete nor replace.
func (s *site) addsOnly(r *http.Request) error {
	s.store.mu.Lock()
	defer s.store.mu.Unlock()
	_, exists := s.store.buckets["vault"][strings.TrimPrefix(r.URL.Path, "/vault/")]
	if r.Method == http.MethodDelete || r.Method == http.MethodPut && exists {
		s.t.Errorf("a run has sent %s for %s", r.Method, r.URL.Path)
	}
	return nil
}

func (s *site) create(name string) *Created { return s.createShard(name, Shard{}, nil) }

func (s *site) createShard(name string, shard Shard, onCluster meddler) *Created {
	s.t.Helper()
	order := Create{Cluster: s.cluster.client(onCluster), Name: name}
	created, err := s.vault(s.addsOnly).Create(s.t.Context(), order, s.options(shard))
	must(s.t, err)
	return created
}

func (s *site) restore(into *fakeStore, order Restore, shard Shard) *Restored {
	s.t.Helper()
	order.Cluster = into.client(nil)
	restored, err := s.vault(nil).Restore(s.t.Context(), order, s.options(shard))
	must(s.t, err)
	return restored
}

// contents restores a snapshot into a new cluster.
func (s *site) contents(snapshot string) map[string]string {
	s.t.Helper()
	next := newFakeStore(3)
	must(s.t, s.restore(next, Restore{Snapshot: snapshot}, Shard{}).Failed.Err())
	return next.files()
}

func (s *site) prune(order Prune) (*Pruned, error) {
	return s.vault(nil).Prune(s.t.Context(), order, s.options(Shard{}))
}

// objects returns the paths of the vault's objects in a folder.
func (s *site) objects(folder string) (paths []string) {
	for path := range s.store.files() {
		if strings.HasPrefix(path, "vault/"+folder) {
			paths = append(paths, path)
		}
	}
	return paths
}

func named(failed remote.Failures) (paths []string) {
	for _, f := range failed {
		paths = append(paths, f.Bucket+"/"+f.Key)
	}
	return paths
}

func isOfFile(r *http.Request) bool { return strings.Count(r.URL.Path, "/") > 1 }
