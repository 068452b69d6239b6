package backup

import (
	"net/http"
	"strings"
	"testing"
)

func TestARunCopiesAgainWhatItsVaultHasLost(t *testing.T) {
	s := newSite(t)
	s.fill("a", 70)
	s.cluster.save("b/large", strings.Repeat("x", chunkBytes)+"tail")
	s.create("s1")
	for _, path := range s.objects(dataFolder) {
		if strings.HasSuffix(path, "/1") {
			s.store.remove(path)
		}
	}
	same(t, "copied", s.create("s2").Copied, 2)
	same(t, "the second snapshot", s.contents("s2"), s.cluster.files())
	same(t, "copied by the next run", s.create("s3").Copied, 0)
}

// hiding has the vault's listings of a folder show nothing.
func hiding(folder string) meddler {
	return func(r *http.Request) error {
		if query := r.URL.Query(); strings.HasPrefix(query.Get("prefix"), folder) {
			query.Set("prefix", "nothing/")
			r.URL.RawQuery = query.Encode()
		}
		return nil
	}
}

func TestChunksThatAVaultDoesNotListAreReused(t *testing.T) {
	s := newSite(t)
	s.fill("a", 3)
	s.create("s1")
	created, err := s.vault(hiding(dataFolder)).Create(t.Context(), Create{Cluster: s.cluster.client(nil)}, s.options(Shard{}))
	must(t, err)
	same(t, "copied", created.Copied, 0)
}

func TestARunFailsIfItsVaultDoesNotListItsSnapshot(t *testing.T) {
	s := newSite(t)
	s.fill("a", 3)
	vault := s.vault(func(r *http.Request) error {
		_ = hiding(runsFolder)(r) // it never fails
		return hiding(snapshotsFolder)(r)
	})
	_, err := vault.Create(t.Context(), Create{Cluster: s.cluster.client(nil), Name: "s1"}, s.options(Shard{}))
	fails(t, err, "does not list the snapshot s1")
}
