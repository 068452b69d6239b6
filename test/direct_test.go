package test

import (
	"bytes"
	endian "encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
	"unsafe"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"golang.org/x/sys/unix"

	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/proto/config"
	frontend "baton.example/baton/internal/s3"
)

// gatewayMetric returns the value of baton_gateway_NAME.
func (c *cluster) gatewayMetric(gateway, name string) int {
	_, page := fetch(c.Process(gateway).Monitor + "/metrics")
	found := regexp.MustCompile(`(?m)^baton_gateway_` + name + ` (\S+)$`).FindStringSubmatch(page)
	if found == nil {
		c.t.Fatalf("%s has no metric %s", gateway, name)
	}
	value, err := strconv.ParseFloat(found[1], 64)
	must(c.t, err)
	return int(value)
}

// sentBySocket returns the kernel's count for each open TCP connection, by its inode. It asks sock_diag(7).
func sentBySocket(t *testing.T) map[uint32]uint64 {
	const requestSize, withInfo, established, inodeOffset, replySize, infoAttribute = 72, 2, 2, 68, 72, 2
	m := make([]byte, 64<<10)
	endian.NativeEndian.PutUint32(m[0:], requestSize)
	endian.NativeEndian.PutUint16(m[4:], unix.SOCK_DIAG_BY_FAMILY)
	endian.NativeEndian.PutUint16(m[6:], unix.NLM_F_REQUEST|unix.NLM_F_DUMP)
	m[16], m[17], m[18] = unix.AF_INET, unix.IPPROTO_TCP, withInfo
	endian.NativeEndian.PutUint32(m[20:], established)
	fd, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, unix.NETLINK_INET_DIAG)
	must(t, err)
	defer func() { _ = unix.Close(fd) }()
	_, err = unix.Write(fd, m[:requestSize])
	must(t, err)
	for sent := map[uint32]uint64{}; ; {
		n, err := unix.Read(fd, m)
		must(t, err)
		replies, err := syscall.ParseNetlinkMessage(m[:n])
		must(t, err)
		for _, r := range replies {
			if r.Header.Type != unix.SOCK_DIAG_BY_FAMILY {
				return sent
			}
			for rest := r.Data[replySize:]; len(rest) > 0; rest = rest[(endian.NativeEndian.Uint16(rest)+3)&^3:] {
				if endian.NativeEndian.Uint16(rest[2:]) == infoAttribute {
					count := rest[4+unsafe.Offsetof(unix.TCPInfo{}.Bytes_acked):]
					sent[endian.NativeEndian.Uint32(r.Data[inodeOffset:])] = endian.NativeEndian.Uint64(count)
				}
			}
		}
	}
}

// sentByServers returns what they send to anybody during some work, on connections that outlast it.
func (c *cluster) sentByServers(work func()) (total uint64) {
	before := sentBySocket(c.t)
	work()
	after := sentBySocket(c.t)
	for _, name := range c.serversBut() {
		files, err := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", c.PID(name)))
		must(c.t, err)
		for _, file := range files {
			var inode uint32
			target, _ := os.Readlink(file) // it may have been closed
			if _, err := fmt.Sscanf(target, "socket:[%d]", &inode); err == nil {
				total += max(after[inode], before[inode]) - before[inode]
			}
		}
	}
	return total
}

// readAll returns the size of all the files.
func (a *archive) readAll(door string) (size int) {
	u := a.user(door)
	for key, want := range a.files {
		must(a.t, u.expect(codedBucket, key, want))
		size += len(want)
	}
	return size
}

// sentForEachByte reads all the files.
func (a *archive) sentForEachByte(door string) float64 {
	var size int
	sent := a.sentByServers(func() { size = a.readAll(door) })
	return float64(sent) / float64(size)
}

// awaitDirect repeats some reads until the gateway has had so many bytes of one round from their holders.
// A hedge is relayed, and a busy machine makes many.
func (c *cluster) awaitDirect(gateway string, least int, read func()) {
	c.t.Helper()
	c.eventually(func() error {
		before := c.gatewayMetric(gateway, "direct_bytes_total")
		read()
		if got := c.gatewayMetric(gateway, "direct_bytes_total") - before; got < least {
			return fmt.Errorf("%d bytes came from their holders, and not %d", got, least)
		}
		return nil
	})
}

func (u user) expectRange(bucket, key string, file []byte, from, to int) error {
	out, err := u.sdk.GetObject(u.ctx, &s3.GetObjectInput{Bucket: &bucket, Key: &key, Range: new(fmt.Sprintf("bytes=%d-%d", from, to-1))})
	if err != nil {
		return err
	}
	got, err := io.ReadAll(out.Body)
	if err == nil && !bytes.Equal(got, file[from:to]) {
		err = fmt.Errorf("bytes %d to %d of %s are wrong", from, to, key)
	}
	return errors.Join(err, out.Body.Close())
}

func TestServersSendEachByteOfAColdReadThroughAGatewayOnce(t *testing.T) {
	a := startArchive(t, 6, config.NewCode(3, 3))
	gateway := a.addGateway()
	a.eventually(func() error { // a busy machine makes hedges
		relayed, direct := a.sentForEachByte("s1"), a.sentForEachByte(gateway)
		a.logf("for each byte, servers sent %.3f through the gateway, and %.3f without it", direct, relayed)
		if direct < 0.9 || direct > 1.3 || relayed < 1.6 { // a server has one of three shards at best
			return errors.New("the servers' bytes are not what they should be")
		}
		return nil
	})

	const blob = 1 << 20
	u, long := a.user(gateway), content(1, 10*blob+300_000)
	must(t, u.put(codedBucket, "long", long))
	a.awaitShardsOf(codedBucket, "long", a.code)
	for _, c := range []struct{ from, to, direct int }{
		{blob, 2 * blob, blob}, {blob, 5 * blob, 4 * blob}, {7, len(long), len(long) - blob}, {0, 9*blob + 1, 9 * blob},
		{blob - 1, 9*blob + 1, 8 * blob}, {7, 99, 0}, {7, 3 * blob, 0},
	} {
		a.awaitDirect(gateway, c.direct, func() { must(t, u.expectRange(codedBucket, "long", long, c.from, c.to)) })
	}

	// Two holders in two zones fail. Only one is an owner, since a route needs two of its three.
	owners := a.owners(codedBucket)
	paused := slices.DeleteFunc(a.serversIn("z2"), func(s string) bool { return !slices.Contains(owners, s) })[0]
	must(t, a.Pause(paused))
	a.kill(slices.DeleteFunc(a.serversIn("z3"), func(s string) bool { return slices.Contains(owners, s) })[0])
	size := a.readAll(gateway)
	a.awaitDirect(gateway, size/2, func() { a.readAll(gateway) })
	must(t, a.Resume(paused))
}

// An early pass may be for a version that has been replaced.
func TestOnlyACallerWhoMayReadOldVersionsGetsAnEarlyPass(t *testing.T) {
	a := startArchive(t, 6, config.NewCode(3, 3))
	gateway := a.addGateway()
	a.changeSetting(http.MethodPut, codedBucket+"?policy", policyToDownload(codedBucket, "*"))
	session := a.user(gateway).in(a.beginSession("s1", policyAllowing(codedBucket+"/*", "s3:GetObject")))
	for who, read := range map[string]func(key string){
		"the public": func(key string) { fetch(a.Process(gateway).Endpoint + "/" + codedBucket + "/" + key) },
		"a session":  func(key string) { must(t, session.expect(codedBucket, key, a.files[key])) },
	} {
		a.awaitDirect(gateway, len(a.files["0"]), func() {
			for i := 0; i < 40; i += 4 { // those of one blob
				read(fmt.Sprint(i))
			}
		})
		if early := a.gatewayMetric(gateway, "early_downloads_total"); early > 0 {
			t.Fatalf("%s has had %d early passes", who, early)
		}
	}
	a.eventually(func() error { // another owner's answer may come before the server's own
		a.readAll(gateway)
		if a.gatewayMetric(gateway, "early_downloads_total") == 0 {
			return errors.New("no download has had an early pass")
		}
		return nil
	})
}

// startWithALargeFile returns a gateway, and the content of ink/large. That is coded, and more than sockets hold.
func startWithALargeFile(t *testing.T, versioned bool) (_ *cluster, gateway string, large []byte) {
	share(t)
	c := startCluster(t, local.Options{Servers: 6, TLS: true, AccessLog: true, Settings: []string{"code=auto", "code-after=1s", "grace=1s"}})
	gateway, large = c.addGateway(), content(1, 40<<20)
	must(t, c.user(gateway).createBucket("ink"))
	if versioned {
		must(t, c.user(gateway).enableVersioning("ink"))
	}
	must(t, c.user(gateway).put("ink", "large", large))
	c.awaitShardsOf("ink", "large", config.NewCode(3, 3))
	return c, gateway, large
}

// beginDirect returns once a download of ink/large has had a blob from its holders. finish reads the rest.
func (c *cluster) beginDirect(gateway string, want []byte) (finish func()) {
	u := c.user(gateway)
	var out *s3.GetObjectOutput
	c.awaitDirect(gateway, 1, func() {
		if out != nil {
			must(c.t, out.Body.Close())
		}
		var err error
		out, err = u.sdk.GetObject(u.ctx, &s3.GetObjectInput{Bucket: new("ink"), Key: new("large")})
		must(c.t, err)
	})
	return func() {
		got, err := io.ReadAll(out.Body)
		must(c.t, errors.Join(err, out.Body.Close()))
		if !bytes.Equal(got, want) {
			c.t.Error("the download has other bytes")
		}
	}
}

// Servers die in turn until one was the download's. The file has a newer version by then.
func TestADirectDownloadOutlastsItsServer(t *testing.T) {
	c, gateway, large := startWithALargeFile(t, true)
	u, turn := c.user(gateway), 0
	c.eventually(func() error {
		finish, resumes := c.beginDirect(gateway, large), c.gatewayMetric(gateway, "resumes_total")
		newer, err := u.putVersion("ink", "large", []byte("newer"))
		must(t, err)
		turn++
		victim := c.owners("ink")[turn%3]
		c.kill(victim)
		finish()
		c.restart(victim)
		must(t, u.removeVersion("ink", "large", newer))
		if c.gatewayMetric(gateway, "resumes_total") == resumes {
			return errors.New("the download had another server")
		}
		return nil
	})
}

// Each pause may make a download ask a second server for its rest, and skip what the first has sent meanwhile.
func TestDirectDownloadsThatMoveBetweenServersHaveTheRightBytes(t *testing.T) {
	c, gateway, large := startWithALargeFile(t, false)
	var done atomic.Bool
	var downloads sync.WaitGroup
	defer downloads.Wait()
	defer done.Store(true)
	for i := range 4 {
		u := c.user(gateway)
		downloads.Go(func() {
			for !done.Load() {
				if err := u.expectRange("ink", "large", large, i/2*12_345, len(large)); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	owners, turn := c.owners("ink"), 0
	c.eventually(func() error {
		for _, victim := range owners {
			turn++
			must(t, c.Pause(victim))
			time.Sleep(time.Duration(50+turn*7%100) * time.Millisecond)
			must(t, c.Resume(victim))
		}
		if n := c.gatewayMetric(gateway, "resumes_total"); n < 20 {
			return fmt.Errorf("only %d downloads have moved", n)
		}
		return nil
	})
}

// The client stalls until its file would have been freed, and the passes that the gateway has have expired.
func TestADirectDownloadOutlastsItsFile(t *testing.T) {
	c, gateway, large := startWithALargeFile(t, false)
	c.eventually(func() error {
		resumes := c.gatewayMetric(gateway, "resumes_total")
		finish := c.beginDirect(gateway, large)
		must(t, c.user(gateway).put("ink", "large", nil))
		time.Sleep(11 * time.Second)
		finish()
		if c.gatewayMetric(gateway, "resumes_total") == resumes {
			return nil
		}
		must(t, c.user(gateway).put("ink", "large", large))
		c.awaitShardsOf("ink", "large", config.NewCode(3, 3))
		return errors.New("the download was late before its file was replaced, and moved, so it has two lines in the log")
	})
	c.eventually(func() error {
		if !slices.ContainsFunc(c.accessLog(), func(l frontend.Access) bool { return l.Operation == "GetObject" && l.Bytes == int64(len(large)) }) {
			return errors.New("no line of the access log counts each byte once")
		}
		return nil
	})
}
