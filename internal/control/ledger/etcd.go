package ledger

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/tlsutil"
	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"

	"baton.example/baton/internal/sys/secret"
)

const (
	heartbeatMillis = 50
	electionMillis  = 500 // a new leader is chosen after one to two of these
	maxDeltaBytes   = 64 << 20
	// keptHistory is how far a member may lag before it must join again, and bounds the size of etcd's database.
	keptHistory = "1m"
	// keptEntries bounds raft's log in memory.
	keptEntries = 1000
)

// raftAddress returns where a member's etcd listens: on the port after its own.
func raftAddress(member string) (string, error) {
	host, port, err := net.SplitHostPort(member)
	if err != nil {
		return "", err
	}
	n, err := strconv.Atoi(port)
	if err != nil || n < 1 || n >= 1<<16-1 {
		return "", fmt.Errorf("address %s: the port must be from 1 to 65534", member)
	}
	return net.JoinHostPort(host, strconv.Itoa(n+1)), nil
}

// raftURL takes an address that Options.check has passed.
func raftURL(member string) url.URL {
	address, _ := raftAddress(member)
	return url.URL{Scheme: "https", Host: address}
}

// startEtcd starts a member of an etcd cluster on a fresh directory, under an identity that has never run before.
// keyFile holds the key of its certificate.
func startEtcd(o *Options, t admission, keyFile string) (*embed.Etcd, error) {
	dir := filepath.Join(o.Dir, "etcd")
	if err := errors.Join(os.RemoveAll(dir), os.MkdirAll(dir, 0o700)); err != nil {
		return nil, err
	}
	// etcd takes a proxy from the environment, and has no option against that. A member makes no other HTTP requests.
	if err := errors.Join(os.Setenv("NO_PROXY", "*"), os.Setenv("no_proxy", "*")); err != nil {
		return nil, err
	}
	c := embed.NewConfig()
	c.Name, c.Dir = o.Self, dir
	c.UnsafeNoFsync = true // nothing in dir is read after a restart; the archive is what is synced
	c.LogLevel = "panic"   // the member logs what an operator can act on
	c.TickMs, c.ElectionMs = heartbeatMillis, electionMillis
	c.MaxRequestBytes, c.QuotaBackendBytes = maxDeltaBytes, 8<<30
	c.AutoCompactionMode, c.AutoCompactionRetention = embed.CompactorModePeriodic, keptHistory
	c.SnapshotCount, c.SnapshotCatchUpEntries = keptEntries, keptEntries
	c.StrictReconfigCheck = false // it wants every member connected for 5 s; replaceIdentity has the check that is needed
	c.ListenClientUrls, c.AdvertiseClientUrls = nil, nil
	c.ListenPeerUrls, c.AdvertisePeerUrls = []url.URL{raftURL(o.Listen)}, []url.URL{raftURL(o.Self)}

	var peers []string
	for _, member := range t.Peers {
		u := raftURL(member)
		peers = append(peers, member+"="+u.String())
	}
	c.InitialCluster, c.InitialClusterToken = strings.Join(peers, ","), t.Token
	if !t.Founding {
		c.ClusterState = embed.ClusterStateFlagExisting
	}

	c.TlsMinVersion = string(tlsutil.TLSVersion13)
	c.PeerTLSInfo = transport.TLSInfo{
		TrustedCAFile: filepath.Join(dir, "ca.pem"), CertFile: filepath.Join(dir, "peer.pem"), KeyFile: keyFile,
		ClientCertAuth: true, ServerName: secret.PeerName, SkipClientSANVerify: true, MinVersion: tls.VersionTLS13,
	}
	ca, cert, _ := o.Secret.PEM()
	if err := errors.Join(os.WriteFile(c.PeerTLSInfo.TrustedCAFile, ca, 0o600), os.WriteFile(c.PeerTLSInfo.CertFile, cert, 0o600)); err != nil {
		return nil, err
	}
	e, err := embed.StartEtcd(c)
	if err != nil {
		return nil, fmt.Errorf("starting etcd: %w", err)
	}
	return e, nil
}

// identityOf returns nil if the member has no identity in the etcd cluster.
func identityOf(s *etcdserver.EtcdServer, member string) *membership.Member {
	u := raftURL(member)
	for _, m := range s.Cluster().Members() {
		if slices.Contains(m.PeerURLs, u.String()) {
			return m
		}
	}
	return nil
}

// replaceIdentity replaces a member's old identity with a learner, and returns the members that then have one.
// Only the leader calls it, for one member at a time.
func replaceIdentity(ctx context.Context, s *etcdserver.EtcdServer, members []string, joiner string) ([]string, error) {
	if old := identityOf(s, joiner); old != nil {
		// With at most one voter missing, a quorum of voters is still a majority of members.
		voters := slices.DeleteFunc(s.Cluster().Members(), func(m *membership.Member) bool { return m.IsLearner })
		if !old.IsLearner && len(voters) < len(members) {
			return nil, errors.New("another member is joining")
		}
		if _, err := s.RemoveMember(ctx, uint64(old.ID)); err != nil {
			return nil, err
		}
	}
	now := time.Now()
	if _, err := s.AddMember(ctx, *membership.NewMemberAsLearner("", types.URLs{raftURL(joiner)}, strconv.FormatInt(now.UnixNano(), 10), &now)); err != nil {
		return nil, err
	}
	return slices.DeleteFunc(slices.Clone(members), func(m string) bool { return identityOf(s, m) == nil }), nil
}

// promoteLearners gives a vote to each learner that has caught up. etcd refuses the others.
func promoteLearners(ctx context.Context, s *etcdserver.EtcdServer) {
	for _, m := range s.Cluster().Members() {
		if m.IsLearner {
			_, _ = s.PromoteMember(ctx, uint64(m.ID))
		}
	}
}
