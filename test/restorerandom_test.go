package test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"baton.example/baton/internal/ops/backup"
	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/ops/remote"
)

// changeAtRandom makes calls on a few keys, with bytes that often repeat.
func (c *cluster) changeAtRandom(bucket string, random *rand.Rand) {
	u := c.user("s1")
	for range 30 {
		key, body := fmt.Sprint("k", random.IntN(12)), content(random.IntN(2), 9)
		switch random.IntN(6) {
		case 0, 1:
			must(c.t, u.delete(bucket, key))
		case 2:
			parts, err := u.sendParts(bucket, key, body)
			must(c.t, errors.Join(err, u.complete(parts)))
		case 3:
			must(c.t, u.put(bucket, key, body))
			c.changeSetting(http.MethodPut, bucket+"/"+key+"?tagging", fmt.Sprintf(
				"<Tagging><TagSet><Tag><Key>n</Key><Value>%d</Value></Tag></TagSet></Tagging>", random.Int()))
		default:
			must(c.t, u.put(bucket, key, body))
		}
	}
}

// restorable describes a bucket's files, and the delete markers that directly follow one.
func (c *cluster) restorable(bucket string) (all []string) {
	store, err := remote.New(c.Cluster)
	must(c.t, err)
	var newer remote.Version
	for v, err := range store.Versions(c.t.Context(), remote.Listing{Bucket: bucket}) {
		must(c.t, err)
		if v.IsFile() {
			deleted := newer.Key == v.Key && !newer.IsFile()
			all = append(all, fmt.Sprintln(v.Key, v.ETag, v.BatonTags, v.BatonLock, deleted))
		}
		newer = v
	}
	return all
}

// Three restores run at once: one through a gateway, and two shards that lose answers and are refused now and then.
func TestRandomHistoriesSurviveRivalAndBrokenRestores(t *testing.T) {
	share(t)
	const seed = 1
	t.Log("seed", seed)
	c, vault, random := startCluster(t, local.Options{Servers: 3}), startVault(t), rand.New(rand.NewPCG(seed, 0))
	u := c.user("s1")
	for _, setMode := range []func(string) error{u.createBucket, u.enableVersioning, u.suspendVersions, u.enableVersioning} {
		must(t, setMode("ink"))
		c.changeAtRandom("ink", random)
		c.backUpTo(vault)
	}
	name, next := c.backUpTo(vault).Snapshot, c.successor()
	var calls atomic.Int32
	faulty := next.behind(func(w http.ResponseWriter, r *http.Request) bool {
		switch n := calls.Add(1); {
		case !strings.HasPrefix(r.URL.Path, "/ink/k"):
			return false
		case n%5 == 0:
			next.relay(func(http.Header) {}).ServeHTTP(httptest.NewRecorder(), r)
			w.WriteHeader(http.StatusBadGateway)
		case n%23 == 0:
			w.WriteHeader(http.StatusForbidden)
		default:
			return false
		}
		return true
	})
	gateway := writeStoreFile(t, tempFile(t, nil), keyPair{next.AccessKey, next.SecretKey},
		next.Process(next.addGateway()).Endpoint)
	var rivals sync.WaitGroup
	for shard, file := range map[string]string{"0/1": gateway, "0/2": faulty, "1/2": faulty} {
		rivals.Go(func() {
			out, err := exec.CommandContext(t.Context(), binary,
				"backup", "restore", name, vault, "--cluster", file, "--shard", shard).CombinedOutput()
			t.Logf("the shard %s, which may fail, ends with %v: %s", shard, err, out)
		})
	}
	rivals.Wait()
	ask[backup.Restored](next.namedBy(gateway), "backup", "restore", name, vault)
	same(t, "the versions", next.restorable("ink"), c.restorable("ink"))
	must(t, next.user("s1").delete("ink", "k0"))
}
