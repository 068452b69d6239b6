package test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/proto/api"
)

// trail is a series of config changes that the cluster has acknowledged: buckets, each with a file in it.
type trail struct {
	c       *cluster
	buckets []string
}

func (tr *trail) extend(buckets int) {
	tr.c.t.Helper()
	u := tr.c.user("s1")
	for range buckets {
		name := fmt.Sprint("trail-", len(tr.buckets))
		tr.c.eventually(func() error {
			if err := u.createBucket(name); errorCode(err) != "BucketAlreadyOwnedByYou" {
				return err
			}
			return nil
		})
		must(tr.c.t, u.put(name, "file", []byte(name)))
		tr.buckets = append(tr.buckets, name)
	}
}

// verify makes one more change, and checks that the controller and every server have it and all the earlier ones.
func (tr *trail) verify() {
	c := tr.c
	c.t.Helper()
	tr.extend(1)
	routes, err := c.operator.Routes("")
	must(c.t, err)
	for _, bucket := range tr.buckets {
		if !slices.ContainsFunc(routes, func(r api.Route) bool { return r.Bucket == bucket }) {
			c.t.Errorf("the controller has lost %s", bucket)
		}
	}
	for _, server := range c.serversBut() {
		u := c.user(server)
		for _, bucket := range tr.buckets {
			c.eventually(func() error { return u.expect(bucket, "file", []byte(bucket)) })
		}
		log, err := os.ReadFile(c.Process(server).Log)
		must(c.t, err)
		if strings.Contains(string(log), "does not extend") {
			c.t.Errorf("%s was offered a forked config", server)
		}
	}
}

func (c *cluster) rollBack(name, backup string) {
	c.t.Helper()
	c.wipe(name)
	must(c.t, os.CopyFS(c.Process(name).Dir, os.DirFS(backup)))
}

// c1 and c2 commit while c3 is down. Both stop, and c2 returns without those commits, together with c3.
func TestControlMajorityWithoutTheCommits(t *testing.T) {
	t.Parallel()
	for _, disk := range []fault{oldDisk, emptyDisk} {
		t.Run(string(disk), func(t *testing.T) {
			share(t)
			c := startCluster(t, local.Options{Servers: 4})
			tr := &trail{c: c}
			tr.extend(2)
			backup := c.copyDisk("c2")
			c.kill("c3")
			tr.extend(10)
			c.kill("c1", "c2")
			c.wipe("c2")
			if disk == oldDisk {
				c.rollBack("c2", backup)
			}
			c.restart("c2", "c3")
			tr.verify()
			c.restart("c1")
			c.kill("c3")
			tr.verify()
		})
	}
}

func TestWholeControlPlaneLostUnderLoad(t *testing.T) {
	share(t)
	c := startCluster(t, forgetful())
	l, tr := c.startLoad(), &trail{c: c}
	tr.extend(3)
	c.awaitFloorRise(l.hot)
	c.move(api.Move{Routes: loadBuckets, Replace: 3, In: 3 * time.Second})
	heirs := c.owners(l.hot)
	tr.extend(1) // a server now has the config with the plan
	c.kill(c.controls()...)
	for _, name := range c.controls() {
		c.wipe(name)
	}
	c.restart(c.controls()...)
	c.awaitComplete()
	if now := c.owners(l.hot); !slices.Equal(now, heirs) {
		t.Errorf("the hot bucket is with %v, not %v", now, heirs)
	}
	tr.verify()
	l.verifyUnharmed()
}

// Half of the servers are too few to confirm the config.
func TestRecoverControlPlaneWithoutDeadServers(t *testing.T) {
	share(t)
	c := startCluster(t, local.Options{Servers: 4})
	tr := &trail{c: c}
	tr.extend(5)
	everything := slices.Concat(c.controls(), c.serversBut())
	c.kill(everything...)
	for _, name := range append(c.controls(), "s4") {
		c.wipe(name)
	}
	for _, name := range everything[:len(everything)-2] {
		must(t, c.Restart(name))
	}
	recoverWith := func(args ...string) (string, error) {
		out, err := exec.Command(binary, append([]string{"control", "recover", "--cluster", c.File}, args...)...).CombinedOutput()
		return string(out), err
	}
	c.eventually(func() error {
		out, err := recoverWith("--timeout", "1s")
		if err == nil {
			t.Fatalf("it did not wait for s3 or s4: %s", out)
		}
		if !strings.Contains(out, "s3 at") || !strings.Contains(out, "s4 at") {
			return errors.New(out)
		}
		return nil
	})
	if out, err := recoverWith("--lost", "s3,s4", "--timeout", patience.String()); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	c.restart("s3", "s4")
	tr.verify()
}

func TestNoOrderWaitsInAFrozenConfig(t *testing.T) {
	share(t)
	c := startCluster(t, local.Options{Servers: 7})
	most := c.serversBut()[:4]
	c.kill(most...)
	c.eventually(func() error {
		out, err := exec.Command(binary, "status", "--cluster", c.File).CombinedOutput()
		if text := string(out); !strings.Contains(text, "Orders are refused:") || strings.Contains(text, "drain those") {
			return errors.Join(err, errors.New(text))
		}
		return nil
	})
	_, err := c.operator.Drain(api.Drain{Server: "s1"})
	if err == nil || !strings.Contains(err.Error(), "recover --lost") || strings.Contains(err.Error(), "doubt") {
		t.Fatalf("the drain is not simply refused: %v", err)
	}
	c.restart(most...)
	c.awaitComplete()
	if s := c.status(); s.Frozen != "" || len(s.Plans) > 0 {
		t.Fatalf("status says %q, and has the plans %+v", s.Frozen, s.Plans)
	}
}

// With all six out of its reach, the controller does not even get the receipts for a version by itself.
func TestTheControllerAloneIsCutOffFromServers(t *testing.T) {
	t.Parallel()
	for _, far := range []int{3, 6} {
		t.Run(fmt.Sprint(far, " of 6"), func(t *testing.T) {
			share(t)
			links := &network{t: t}
			c := startCluster(t, local.Options{Servers: 6, Adjust: links.adopt})
			l, tr, controller := c.startLoad(), &trail{c: c}, c.controller()
			only := c.pidsOf(c.serversBut()[:far]...)
			heal := links.partition(&cut{victim: controller, pid: c.PID(controller), deaf: true, mute: true, only: only})
			defer heal()
			must(t, c.user("s1").createBucket("first"))
			tr.extend(2)
			c.kill("s2")
			c.restart("s2")
			c.awaitComplete() // which needs every server's reports
			tr.verify()
			l.serverFails = true
			l.verifyUnharmed()
		})
	}
}

// Any set of members is killed, and each returns with its own disk, an old one or none, while the config changes.
func TestControlPlaneChaos(t *testing.T) {
	share(t)
	seed, rounds := rand.Uint64(), 6
	if fullMatrix {
		rounds = 60
	}
	t.Log("seed", seed)
	random := rand.New(rand.NewPCG(seed, 0))
	c := startCluster(t, local.Options{Servers: 4, Settings: []string{"renew-every=500ms", "grace=1s"}})
	tr, backups := &trail{c: c}, map[string]string{}
	for _, name := range c.controls() {
		backups[name] = c.copyDisk(name)
	}
	for range rounds {
		victims := c.controls()
		random.Shuffle(len(victims), func(i, j int) { victims[i], victims[j] = victims[j], victims[i] })
		if random.IntN(2) == 0 {
			must(t, os.RemoveAll(backups[victims[0]]))
			backups[victims[0]] = c.copyDisk(victims[0])
		}
		victims = victims[:1+random.IntN(len(victims))]
		c.kill(victims...)
		for _, name := range victims {
			switch random.IntN(3) {
			case 0:
				c.wipe(name)
			case 1:
				c.rollBack(name, backups[name])
			}
			c.restart(name)
			time.Sleep(time.Duration(random.Int64N(int64(500 * time.Millisecond))))
		}
		// The next round may also strike before this one is over.
		tr.extend(random.IntN(3))
	}
	tr.verify()
}
