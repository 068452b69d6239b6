// Package ledger replicates the log of config changes among the control members, with embedded etcd.
//
// Raft loses committed entries if a member votes from a disk that is secretly old or empty, and no member can tell
// that from its own disk. So no etcd identity outlives its process. A member that starts joins as a new learner
// if the others have a quorum. If they have none, a majority founds a new etcd cluster, the next epoch, from the
// best of their archives, once most servers have confirmed that no later version was shown (witness.go).
// etcd orders the changes, the archives keep them, and servers note each before anybody sees it (show.go).
package ledger

import (
	"context"
	"fmt"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"baton.example/baton/internal/control"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/format"
)

const (
	requestTimeout = 5 * time.Second
	readBytes      = 4 << 20 // a Read stops at the first delta past this
)

// Leads implements control.Ledger.
func (s *session) Leads() bool {
	return s.ctx.Err() == nil && s.etcd.Server.Leader() == s.etcd.Server.MemberID()
}

// CommonFormat implements control.Ledger.
func (s *session) CommonFormat() format.Level { return format.Level(s.commonFormat.Load()) }

// PlainMembers implements control.Ledger.
func (s *session) PlainMembers() (plain []string, allAnswered bool) {
	present := s.polled.Load()
	if present == nil {
		return nil, false
	}
	allAnswered = len(*present) == len(s.members)
	for _, p := range *present {
		if isWaiting(p) {
			allAnswered = false
		} else if !p.value.Encrypted {
			plain = append(plain, p.address)
		}
	}
	return plain, allAnswered
}

// Append implements control.Ledger. It returns once the version is shown.
func (s *session) Append(v config.Version, delta []byte) error {
	if v <= s.origin {
		return control.ErrConflict
	}
	ctx, cancel := context.WithTimeout(s.ctx, requestTimeout)
	defer cancel()
	// Each version is noted by the voters of the one before, so none may be passed over.
	if !s.current().shows(v - 1) {
		return control.ErrConflict
	}
	stored := sealConfig(s.archive.ring, delta)
	result, err := s.client.Txn(ctx).
		If(clientv3.Compare(clientv3.Version(headKey), "=", int64(v-1-s.origin))).
		Then(clientv3.OpPut(headKey, string(stored))).Commit()
	if err == nil {
		if problem := s.problem.Load(); !result.Succeeded && problem != nil {
			return control.FrozenError(*problem)
		}
		if !result.Succeeded {
			return control.ErrConflict
		}
		_, err = s.awaitShown(ctx, v)
	}
	if err != nil {
		return fmt.Errorf("appending config version %d: %w", v, err)
	}
	return nil
}

// Read implements control.Ledger.
func (s *session) Read(after config.Version, wait time.Duration) (deltas [][]byte, snapshot []byte, err error) {
	ctx, cancel := context.WithTimeout(s.ctx, wait)
	defer cancel()
	// Only a version that has been released is ever a Base, but a member that has just joined may not know it yet.
	p, err := s.awaitShown(ctx, max(after+1, s.archive.contents().Base))
	if err != nil {
		return nil, nil, context.Cause(s.ctx)
	}
	h := s.archive.contents().history
	if after < h.Base {
		return nil, h.Snapshot, nil
	}
	for size, v := 0, after; v < min(p.shown, h.version()) && size < readBytes; v++ {
		deltas = append(deltas, h.Deltas[v-h.Base])
		size += len(h.Deltas[v-h.Base])
	}
	return deltas, nil, nil
}

// Latest implements control.Ledger. It leaves out a version that waits for receipts, so questions are answered meanwhile.
func (s *session) Latest() (config.Version, error) {
	_, shown, err := s.head()
	return shown, err
}

// head reads, linearizably, the last version that has been written and the last that has been announced as noted.
func (s *session) head() (written, shown config.Version, _ error) {
	ctx, cancel := context.WithTimeout(s.ctx, requestTimeout)
	defer cancel()
	result, err := s.client.Txn(ctx).
		Then(clientv3.OpGet(headKey, clientv3.WithKeysOnly()), clientv3.OpGet(syncedPrefix, clientv3.WithPrefix())).
		Commit()
	if err != nil {
		return 0, 0, fmt.Errorf("reading the latest config version: %w", err)
	}
	written = s.origin
	for _, kv := range result.Responses[0].GetResponseRange().Kvs {
		written += config.Version(kv.Version)
	}
	shown = max(written, 1) - 1 // Append has seen to that
	for _, kv := range result.Responses[1].GetResponseRange().Kvs {
		shown = max(shown, decodeAnnouncement(kv.Value).noted)
	}
	return written, shown, nil
}

// Compact implements control.Ledger. It shortens only this member's archive.
func (s *session) Compact(v config.Version, snapshot []byte) error {
	if err := context.Cause(s.ctx); err != nil {
		return err
	}
	return s.archive.compact(v, snapshot)
}
