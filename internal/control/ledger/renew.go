package ledger

import (
	"context"
	"errors"
	"slices"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/feed"
	"baton.example/baton/internal/proto/wire"
)

// A member that is restarted alone copies etcd's log and pages from the others, with all that was sealed under a secret
// that is now retired. So once every member has retired such a secret, the leader ends the epoch. The next has an empty etcd.

// renewRetry is how long the leader rests if too few servers answer for an epoch to be founded.
const renewRetry = 5 * time.Second

var errStale = errors.New("a retired secret may open what etcd holds")

// retiredBy returns those of the secrets that all the members have retired.
func retiredBy(members []answer[status], secrets []clusterID) []clusterID {
	return slices.DeleteFunc(slices.Clone(secrets), func(id clusterID) bool {
		return slices.ContainsFunc(members, func(m answer[status]) bool { return !slices.Contains(m.value.Retired, id) })
	})
}

// mayOpenWith reports whether anything in etcd may be sealed under one of the secrets.
func (s *session) mayOpenWith(secrets []clusterID) bool {
	unused := *s.unused.Load()
	return slices.ContainsFunc(secrets, func(id clusterID) bool { return !slices.Contains(unused, id) })
}

// renewIfStale returns errStale once this member has ended the epoch for all.
func (m *member) renewIfStale(s *session) error {
	for c := new(config.Config); len(m.retired) > 0 && sleep(s.ctx, pollEvery); {
		present := s.polled.Load()
		if !s.Leads() || present == nil || len(*present) < len(m.Members) || !s.mayOpenWith(retiredBy(*present, m.retired)) {
			continue
		}
		h := m.archive.contents().history
		c = h.advance(c, h.version())
		if !s.couldBeFounded(c) {
			sleep(s.ctx, renewRetry)
			continue
		}
		m.mu.Lock()
		m.renews = s.epoch
		m.mu.Unlock()
		return errStale
	}
	<-s.ctx.Done()
	return nil
}

// couldBeFounded reports whether enough servers answer for a new epoch. A config can change with fewer.
func (s *session) couldBeFounded(c *config.Config) bool {
	var addresses []string
	for _, voter := range c.Voters() {
		addresses = append(addresses, voter.Address)
	}
	answers := map[string]bool{}
	for _, a := range askAll(addresses, func(address string) (feed.Receipt, error) {
		held, _, err := askReceipt(s.net, address, feed.Receipt{})
		return held, err
	}) {
		answers[a.address] = a.err == nil
	}
	return electorateOf(c).canStart(func(voter *config.Server) bool { return answers[voter.Address] })
}

// AwaitRenewal waits until no member that answers has a directory which a secret that it has retired may open.
// It returns the addresses of those that still have when ctx ends.
func AwaitRenewal(ctx context.Context, net wire.Network, members []string) []string {
	for {
		var stale []string
		for _, a := range askAll(members, func(address string) (status, error) { return statusCommand().call(net, address, nil) }) {
			if a.value.Stale {
				stale = append(stale, a.address)
			}
		}
		if len(stale) == 0 || !sleep(ctx, pollEvery) {
			return stale
		}
	}
}
