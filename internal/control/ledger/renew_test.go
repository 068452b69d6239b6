package ledger

import (
	"errors"
	"testing"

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
