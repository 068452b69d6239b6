package test

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"baton.example/baton/internal/check/remains"
	"baton.example/baton/internal/ops/admin"
	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/rpc"
	"baton.example/baton/internal/proto/stripe"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/env"
	"baton.example/baton/internal/sys/secret"
)

const codedBucket = "archive"

// archive is a cluster whose files have all been coded, and have no copies left.
type archive struct {
	*cluster
	code  config.Code
	files map[string][]byte
}

// startArchive leaves the code to the cluster, and expects it to be the one given.
func startArchive(t *testing.T, servers int, code config.Code, settings ...string) *archive {
	share(t)
	c := startCluster(t, local.Options{Servers: servers, Settings: append(settings, "code=auto", "code-after=1s")})
	a := &archive{cluster: c, code: code, files: map[string][]byte{}}
	u := c.user("s1")
	must(t, u.createBucket(codedBucket))
	for i := range 40 {
		key := fmt.Sprint(i)
		a.files[key] = content(i, []int{300_000, 100_001, 1 << 20, 2<<20 + 200_000}[i%4])
		must(t, u.put(codedBucket, key, a.files[key]))
	}
	parts := content(40, minPart+300_000)
	up, err := u.sendParts(codedBucket, "parts", parts[:minPart], parts[minPart:])
	must(t, errors.Join(err, u.complete(up)))
	a.files["parts"] = parts
	a.awaitShards()
	return a
}

// isCoded returns an error unless a blob has every shard, each on a server of its own, and no copy.
func isCoded(b admin.BlobLocation, code config.Code) error {
	numbers, servers := map[int]bool{}, map[string]bool{}
	for _, s := range b.Shards {
		numbers[s.Number], servers[s.Server] = true, true
	}
	if len(b.Copies) > 0 || b.Code != code.String() || len(numbers) != code.Width() || len(servers) < code.Width() {
		return fmt.Errorf("a blob is not yet in the shards of %s: %+v", code, b)
	}
	return nil
}

func (c *cluster) awaitShardsOf(bucket, key string, code config.Code) {
	c.t.Helper()
	c.eventually(func() (err error) {
		for _, b := range c.locate(bucket, key).Blobs {
			err = errors.Join(err, isCoded(b, code))
		}
		return err
	})
}

func (a *archive) awaitShards() {
	a.t.Helper()
	for key := range a.files {
		a.awaitShardsOf(codedBucket, key, a.code)
	}
	a.logf("%d files are in the shards of %s", len(a.files), a.code)
}

// expectFiles reads each file whole and in a range, through the servers that are not down.
func (a *archive) expectFiles(down ...string) {
	a.t.Helper()
	var users []user
	for _, name := range a.serversBut(down...) {
		users = append(users, a.user(name))
	}
	for i, key := range slices.Sorted(maps.Keys(a.files)) {
		u, want := users[i%len(users)], a.files[key]
		from := i * 77_777 % len(want)
		to := min(from+1+i*2_500, len(want))
		out, err := u.sdk.GetObject(u.ctx, &s3.GetObjectInput{Bucket: new(codedBucket), Key: &key, Range: new(fmt.Sprintf("bytes=%d-%d", from, to-1))})
		must(a.t, err)
		got, err := io.ReadAll(out.Body)
		must(a.t, errors.Join(err, out.Body.Close(), u.expect(codedBucket, key, want)))
		if !bytes.Equal(got, want[from:to]) {
			a.t.Fatalf("bytes %d to %d of %s are wrong", from, to, key)
		}
	}
}

func (c *cluster) destroy(names ...string) {
	c.t.Helper()
	c.kill(names...)
	for _, name := range names {
		c.wipe(name)
	}
}

func (c *cluster) serversIn(zones ...string) (names []string) {
	for _, p := range c.Servers {
		if slices.Contains(zones, p.Zone) {
			names = append(names, p.Name)
		}
	}
	return names
}

// shardsOf returns what the holders have stored of a blob, by number.
func (a *archive) shardsOf(b admin.BlobLocation) (record.BlobID, [][]byte) {
	raw, err := hex.DecodeString(b.ID)
	must(a.t, err)
	key, err := secret.Load(a.SecretFile)
	must(a.t, err)
	network := rpc.NewClient(key.TLS())
	defer network.Close()
	id, shards := record.BlobID(raw), make([][]byte, a.code.Width())
	for _, s := range b.Shards {
		get := &wire.Request{GetCopy: &wire.GetCopy{Blob: id.Shard(s.Number), To: record.MaxBlobSize}}
		reply, err := wire.Call(env.Real(0), network, a.Process(s.Server).Address, get, patience)
		if err != nil || reply.Status != wire.OK {
			a.t.Fatalf("reading shard %d gave %+v, %v", s.Number, reply, err)
		}
		shards[s.Number] = slices.Clone(reply.Payload.Bytes())
	}
	return id, shards
}

// Records have three owners, so the servers that are destroyed include only one of the bucket's.
// That every other choice of m would do as well is shown by decoding what the disks hold.
func TestEveryCodedBlobOutlivesAnyMOfItsHolders(t *testing.T) {
	t.Parallel()
	for servers, code := range map[int]config.Code{6: config.NewCode(3, 3), 12: config.NewCode(5, 4)} {
		t.Run(code.String(), func(t *testing.T) {
			a := startArchive(t, servers, code)
			codec := new(stripe.Codecs).For(code)
			for key, body := range a.files {
				for _, b := range a.locate(codedBucket, key).Blobs {
					id, shards := a.shardsOf(b)
					for gone := range config.Slots(1 << code.Width()) {
						if gone.Count() != code.M {
							continue
						}
						left := slices.Clone(shards)
						for slot := range gone.All() {
							left[slot] = nil
						}
						if got, _, err := codec.Decode(nil, id, left); err != nil || !bytes.Equal(got.Bytes(), body[b.Offset:][:b.Size]) {
							t.Fatalf("%s at %d, without the shards %b: %v", key, b.Offset, gone, err)
						}
					}
				}
			}

			owners, victims := a.owners(codedBucket), []string{}
			for _, s := range a.locate(codedBucket, "0").Blobs[0].Shards { // the data shards come first
				isOwner := func(name string) bool { return slices.Contains(owners, name) }
				if len(victims) < code.M && (!isOwner(s.Server) || !slices.ContainsFunc(victims, isOwner)) {
					victims = append(victims, s.Server)
				}
			}
			same(t, "the servers to spare", a.locate(codedBucket, "0").BytesSpare, code.M)
			same(t, "the servers to spare, with its record", a.locate(codedBucket, "0").Spare, 2)
			a.destroy(victims...)
			a.expectFiles(victims...)
			same(t, "the servers to spare after the loss", a.locate(codedBucket, "0").Spare, 0)
			if found := a.audit("--read"); found.Checked != len(a.files) || found.Short == 0 || found.Unreachable+len(found.Lost) > 0 {
				t.Fatalf("the audit found %+v", found)
			}
		})
	}
}

// The servers come back with empty disks, and are given their shards again.
func TestEveryFileIsServedAfterAZoneIsDestroyed(t *testing.T) {
	a := startArchive(t, 12, config.NewCode(5, 4))
	zone := a.serversIn("z2")
	a.destroy(zone...)
	a.expectFiles(zone...)
	a.files["new"] = content(100, 300_000)
	must(t, a.user(a.serversBut(zone...)[0]).put(codedBucket, "new", a.files["new"]))
	a.expectFiles(zone...)

	a.restart(zone...)
	a.awaitComplete()
	if found := a.audit("--read"); found.Checked != len(a.files) || found.Unreachable+len(found.Lost) > 0 {
		t.Fatalf("the audit found %+v", found)
	}
	delete(a.files, "new") // its group may lack a zone
	a.awaitShards()
	another := a.serversIn("z1")
	a.destroy(another...)
	a.expectFiles(another...)
}

func TestSalvageAfterTwoZonesListsTheCodedFilesAsLost(t *testing.T) {
	a := startArchive(t, 12, config.NewCode(5, 4))
	u, small := a.user("s1"), content(100, record.InlineLimit+1) // too small to gain from a code
	must(t, u.put(codedBucket, "small", small))
	a.awaitComplete()
	dead := a.serversIn("z2", "z3")
	a.destroy(dead...)
	for _, name := range dead {
		a.awaitHealth(name, api.Down)
	}
	a.prints("control recover --lost "+strings.Join(dead, ","), "is serving config")
	found := scripted[struct{ Audit api.Audited }](a.cluster, "salvage --accept-data-loss "+strings.Join(dead, " ")).Audit
	same(t, "the lost files", keysOf(found.Lost), codedBucket+"/"+strings.Join(slices.Sorted(maps.Keys(a.files)), " "+codedBucket+"/"))
	a.expectLost("s1", codedBucket, "0")
	must(t, u.expect(codedBucket, "small", small))
}

// spoil flips a bit in some shards of a file's first blob, where they lie on their disks.
func (a *archive) spoil(key string, numbers ...int) {
	b := a.locate(codedBucket, key).Blobs[0]
	_, shards := a.shardsOf(b)
	for _, s := range b.Shards {
		if !slices.Contains(numbers, s.Number) {
			continue
		}
		sought := shards[s.Number][1000:][:32]
		if !a.flipBit(s.Server, sought) {
			a.t.Fatalf("%s has no shard of %s to spoil", s.Server, key)
		}
		a.flipBit(s.Server, sought) // the first may have been in the freed space of the copy, which has a data shard's bytes
	}
}

func TestRottenShardsAreNeverServedAndAreMended(t *testing.T) {
	a := startArchive(t, 6, config.NewCode(3, 3))
	a.spoil("0", 0, 1, 2) // a read finds these
	a.spoil("4", 0, 1, 4, 5)
	lost := a.files["4"]
	delete(a.files, "4")
	for _, name := range a.serversBut() {
		must(t, a.user(name).expect(codedBucket, "0", a.files["0"]))
	}
	a.awaitShards()
	a.expectLost("s1", codedBucket, "4")

	a.spoil("8", 3, 5) // only an audit finds these
	if found := a.audit("--read"); keysOf(found.ShortFiles) != codedBucket+"/8" || keysOf(found.Lost) != codedBucket+"/4" {
		t.Fatalf("the audit found %+v", found)
	}
	a.awaitShards()
	must(t, a.user("s1").put(codedBucket, "4", lost))
	a.awaitShardsOf(codedBucket, "4", a.code)
	if found := a.audit("--read"); found.Short+found.Unreachable+len(found.Lost) > 0 {
		t.Fatalf("after the repair the audit found %+v", found)
	}
	a.expectFiles()
	a.prints("locate "+codedBucket+" 0", "3+3")
}

// Parity is searched for too, since k shards of any kind give a file back. One holder is away when the files are deleted.
func TestTheShardsOfDeletedFilesAreErased(t *testing.T) {
	a := startArchive(t, 6, config.NewCode(3, 3), "erase-within="+eraseWithin.String())
	search, doomed := a.newSearch(), 0
	for _, key := range []string{"0", "3", "parts"} {
		blobs := a.locate(codedBucket, key).Blobs
		_, shards := a.shardsOf(blobs[len(blobs)-1])
		for _, shard := range shards {
			search.Add(fmt.Sprint("shard ", doomed), shard[1000:][:32])
			doomed++
		}
	}
	same(t, "the shards found before", a.countOnDisks(search), doomed)
	must(t, a.Terminate("s6"))
	u := a.user("s1")
	a.files["3"] = []byte("new")
	must(t, errors.Join(u.delete(codedBucket, "0"), u.put(codedBucket, "3", a.files["3"]), u.delete(codedBucket, "parts")))
	deadline := time.Now().Add(eraseWithin)
	delete(a.files, "0")
	delete(a.files, "parts")
	a.restart("s6")
	time.Sleep(time.Until(deadline))
	same(t, "the shards found at the deadline", a.countOnDisks(search), 0)
	a.expectFiles()
}

// countOnDisks returns how many of a search's labels are in any file of any server.
func (c *cluster) countOnDisks(search *remains.Search) int {
	all := map[string][]string{}
	for _, p := range c.Servers {
		found, err := search.InDir(p.Dir)
		must(c.t, err)
		maps.Copy(all, found)
	}
	return len(all)
}
