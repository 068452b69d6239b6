package sim

import (
	"testing"
	"time"

	"baton.example/baton/internal/ops/admin"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/wire"
)

func TestADiskFromAMinuteWithNoControlPlaneIsFoundOutAfterAPowerCut(t *testing.T) {
	s, dead, back, third := trio(t)
	mend := s.stopLedger()
	backup := back.disk.Clone(s.Rand)
	var put *call
	for range 6 {
		put = s.beginPut(back, false)
		s.awaitOK("the put", put)
		s.wait(10 * time.Second)
	}
	for _, n := range s.nodes {
		s.cutPower(n)
	}
	s.changeController()
	s.replaceDisk(back, backup.Synced(s.Rand))
	s.boot(third)
	s.boot(back)
	s.wait(time.Second)
	mend()
	s.until("the boots", func() bool { return back.serving() && third.serving() })
	s.wait(5 * time.Second)
	if got := s.config.Server(back.id); got.Lost != got.Boot {
		t.Errorf("value: the old disk is only in doubt, while %s is dead", dead.name)
	}
	if got := s.resume(api.Resume{}); got.Routes != 0 {
		t.Errorf("value: %+v is resumed", got)
	}
}

func TestARevocationOutwaitsAFormerServerThatIsCutOff(t *testing.T) {
	for _, replaced := range []bool{false, true} {
		s := scripted(t, 6, time.Hour, "b")
		key := s.makeKey(t, api.CreateKey{Name: "team", Write: []string{"b"}})
		former := s.nonOwners()[0]
		if !replaced {
			orderDrain(t, s, former.name, 0)
		}
		s.Run(2 * time.Minute)
		s.cutApart(former)
		cut := s.Elapsed()
		s.Run(5 * time.Second)
		if replaced {
			s.await("the new machine's boot", time.Minute, s.claimName(former, "new-"+former.name))
		}
		s.revokeBut(t, key)
		if since := s.Elapsed() - cut; since < api.KeysTrustedFor {
			t.Errorf("replaced: %v. The revocation is confirmed %v after the cut, when %s still trusts its keys", replaced, since, former.name)
		}
	}
}

func TestResumeHeedsAKeeperThatHasMissedTheDiskCheck(t *testing.T) {
	for _, wentBack := range []bool{false, true} {
		s, _, back, third := trio(t)
		mend := s.stopLedger()
		backup := back.disk.Clone(s.Rand)
		for range 6 {
			s.awaitOK("the put", s.beginPut(back, false))
			s.wait(10 * time.Second)
		}
		for _, n := range s.nodes {
			s.cutPower(n)
		}
		s.changeController()
		if wentBack {
			s.replaceDisk(back, backup.Synced(s.Rand))
		}
		mend()
		for _, n := range []*node{back, third} {
			s.boot(n)
			s.until("the boot", n.serving)
		}
		s.changeController()
		err := s.orderAndWait(func(c *admin.Client) error {
			_, err := c.Resume(api.Resume{})
			return err
		})
		if !wentBack {
			succeeds(t, err)
			continue
		}
		if err == nil {
			t.Fatal("value: the old disk is trusted")
		}
		failsWith(t, err, back.name+" has gone back")
		s.kill(back)
		s.boot(back)
		s.until("the second boot", back.serving)
		if got := s.config.Server(back.id); got.Lost != got.Boot {
			t.Error("value: the old disk has passed another check")
		}
	}
}

// The keeper starts while the control plane is down again, so it is sent the old disk's new position before it can report.
func TestAKeeperHoldsItsProofBesideTheNextBootsPosition(t *testing.T) {
	s, _, back, third := trio(t)
	mend := s.stopLedger()
	backup := back.disk.Clone(s.Rand)
	for range 6 {
		s.awaitOK("the put", s.beginPut(back, false))
		s.wait(10 * time.Second)
	}
	for _, n := range s.nodes {
		s.cutPower(n)
	}
	s.changeController()
	s.replaceDisk(back, backup.Synced(s.Rand))
	mend()
	s.boot(back)
	s.until("the boot", back.serving)
	mend = s.stopLedger()
	s.boot(third)
	s.wait(5 * time.Second)
	self, saved := s.config.Server(back.id), false
	deposit := &wire.Request{From: wire.Sender{Server: self.ID, Boot: self.Boot, Log: self.Log}, Witness: &wire.Witness{Server: self.ID, Keep: true}}
	s.net.From(s.outside).Send(third.name, deposit, aWhile, func(_ *wire.Reply, err error) { saved = err == nil })
	s.until("saving the position", func() bool { return saved })
	if third.serving() {
		t.Fatal("the script needs the keeper to wait for its boot")
	}
	mend()
	s.until("the keeper's boot", third.serving)
	s.changeController()
	err := s.orderAndWait(func(c *admin.Client) error {
		_, err := c.Resume(api.Resume{})
		return err
	})
	if err == nil {
		t.Fatal("value: the old disk is trusted")
	}
	failsWith(t, err, back.name+" has gone back")
}
