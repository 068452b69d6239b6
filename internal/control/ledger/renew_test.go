package ledger

import (
	"errors"
	"fmt"
	"testing"

	"baton.example/baton/internal/proto/format"
	"baton.example/baton/internal/proto/rpc"
	"baton.example/baton/internal/store/keyfile"
)

func TestMembersThatRetireASecretOneAtATimeKeepNothingThatItOpens(t *testing.T) {
	p := newPlane(t, 3)
	old, both := p.secret, must(p.secret.Extended())
	p.secret = both
	p.client.Close()
	p.client = rpc.NewClient(both.TLS())
	for i, s := range p.servers {
		s.stop()
		p.startServer(i)
	}
	p.run()
	p.append(1)
	p.secret = both.Narrowed()
	for i := range p.members {
		p.stop(i)
		p.start(i)
		p.expectConfig(0, 1, 2)
	}
	p.eventually("discarding the old deltas", func() error {
		s := p.leader().(*session)
		head, err := s.client.Get(s.ctx, headKey)
		if err != nil || len(head.Kvs) == 0 {
			return err
		}
		if _, err := openConfig(keyfile.RingOf(old, false), head.Kvs[0].Value); err == nil {
			return errors.New("the retired secret opens etcd's last delta")
		}
		return nil
	})
	if stale := AwaitRenewal(t.Context(), p.client, p.addresses()); len(stale) > 0 {
		t.Error(stale)
	}
	p.append(1)
	p.expectConfig(0, 1, 2)
}

// A task that never ends stands for etcd, which waits for its own files as it stops.
func TestAMemberThatCannotLeaveItsEpochHoldsUpNoOther(t *testing.T) {
	p := runningPlane(t, 3)
	hung, returned := p.members[0].get().(*session), make(chan struct{})
	defer close(returned)
	hung.tasks.Go(func() { <-returned })
	hung.end(errHangs)
	p.stop(1, 2)
	p.start(1, 2)
	p.append(1)
}

func TestUpgradedMembersAnswerBesideAVersionThatWaitsInFormat4(t *testing.T) {
	p := newPlane(t, 3)
	p.format = format.Five - 1
	p.run()
	p.eventually("hearing every member's format", func() error {
		p.append(1)
		if s := p.leader().(*session); s.CommonFormat() < format.Five || uint64(p.config.Version) <= s.unannounced.Load() {
			return errors.New("it has not")
		}
		return nil
	})
	for _, s := range p.servers[1:] {
		s.stop()
	}
	p.eventually("answering beside the version", func() error {
		s := p.leader().(*session)
		_ = s.Append(p.config.Version+1, p.deltas[len(p.deltas)-1]) // too few servers note it
		written, _, _ := s.head()
		if latest, err := s.Latest(); err != nil || latest != p.config.Version || written <= latest {
			return errors.Join(err, fmt.Errorf("the latest version is %d, with %d written and %d shown", latest, written, p.config.Version))
		}
		return nil
	})
}
