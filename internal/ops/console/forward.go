package console

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/tinylib/msgp/msgp"

	"baton.example/baton/internal/ops/admin"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/wire"
)

const (
	forwardPath = "/api/forward"
	// maxForwardBytes is for the role operate, whose requests can list every route. It also bounds all large requests together.
	maxForwardBytes = 16 << 20
	// maxWatchBytes is for the other roles, whose requests are small.
	maxWatchBytes = 256 << 10
	// roomWait is how long a large request waits for the others.
	roomWait          = 10 * time.Second
	maxForwardTimeout = 50 * time.Second // within the server's WriteTimeout
)

// parcel carries a wire.Request or a wire.Reply over HTTP.
type parcel struct {
	Message    []byte        `json:"message"`
	Attachment []byte        `json:"payload,omitempty"`
	Timeout    time.Duration `json:"timeout_ns,omitempty"`
}

func (p parcel) open(into msgp.Unmarshaler) error {
	// Skipping first proves that every length in the message is backed by bytes, before anything is allocated for it.
	_, err := msgp.Skip(p.Message)
	if err == nil {
		_, err = into.UnmarshalMsg(p.Message)
	}
	return err
}

var errNeedsSecret = errors.New("no credential allows this: it needs the cluster's secret")

// screen returns what may be forwarded of a request, and the role that it needs. The result is built anew,
// so that it can neither claim to come from a server nor hide a second request.
func screen(r *wire.Request) (*wire.Request, config.Role, error) {
	switch {
	case r.Admin != nil:
		role, err := roleFor(r.Admin.Command, r.Attachment)
		return &wire.Request{Admin: r.Admin, Attachment: r.Attachment}, role, err
	case r.Ping != nil:
		return &wire.Request{To: r.To, Ping: &wire.Ping{}}, config.Watch, nil
	case r.Activity != nil:
		return &wire.Request{To: r.To, Activity: r.Activity}, config.Watch, nil
	case r.Tally != nil:
		return &wire.Request{To: r.To, Tally: r.Tally}, config.Watch, nil
	case r.Meter != nil:
		return &wire.Request{To: r.To, Meter: &wire.Meter{Show: r.Meter.Show}}, config.Watch, nil
	case r.Locate != nil, r.HasPieces != nil, r.Audit != nil, r.Cover != nil, r.Retire != nil:
		return &wire.Request{To: r.To, Locate: r.Locate, HasPieces: r.HasPieces, Audit: r.Audit, Cover: r.Cover, Retire: r.Retire}, config.Operate, nil
	}
	return nil, 0, errNeedsSecret
}

func roleFor(command string, payload []byte) (config.Role, error) {
	switch command {
	case api.CommandStatus, api.CommandRoutes, api.CommandOverview, api.CommandChanges, api.CommandProgress:
		return config.Watch, nil
	case api.CommandQuota:
		var order api.SetQuota
		if json.Unmarshal(payload, &order) == nil && order.Bytes == nil && order.Files == nil {
			return config.Watch, nil
		}
		return config.ManageTeams, nil
	case api.CommandLimit:
		var order api.SetLimit
		if json.Unmarshal(payload, &order) == nil && order.OnlyShows() {
			return config.Watch, nil
		}
		return config.ManageTeams, nil
	case api.CommandKeys, api.CommandRevokeKey, api.CommandRevokeExpired, api.CommandRevoked:
		return config.ManageTeams, nil
	// A holder who could make credentials would outlast their own revocation. Keys are made by serveTeams.
	case api.CommandCreateCredential, api.CommandCreateKey, api.CommandImportKey, api.CommandImportBucket:
		return 0, errNeedsSecret
	// A holder who could make the cluster a standby could give it any keys, and report any lag.
	case api.CommandDemote, api.CommandPromote, api.CommandAcceptBreak,
		api.CommandCarryTeams, api.CommandRenewBucket, api.CommandReportStandby:
		return 0, errNeedsSecret
	}
	if strings.Contains(command, ".") { // the control members' own commands
		return 0, errNeedsSecret
	}
	return config.Operate, nil
}

// forward passes on a request of the command line. The caller names a server by its id, and never gives an address.
func (c *Console) forward(w http.ResponseWriter, r *http.Request, v visitor) {
	limit := int64(maxWatchBytes)
	if v.may(config.Operate) == nil {
		limit = maxForwardBytes
	}
	if r.ContentLength < 0 || r.ContentLength > limit {
		fail(w, http.StatusRequestEntityTooLarge, fmt.Errorf("the request must state its length, which for this role is at most %d bytes", limit))
		return
	}
	if r.ContentLength > maxBodyBytes {
		ctx, cancel := context.WithTimeout(r.Context(), roomWait)
		defer cancel()
		if c.forwarding.Acquire(ctx, r.ContentLength) != nil {
			fail(w, http.StatusServiceUnavailable, errors.New("the console is busy with other large requests"))
			return
		}
		defer c.forwarding.Release(r.ContentLength)
	}
	sent, ok := receive[parcel](w, r, v)
	if !ok {
		return
	}
	var whole wire.Request
	if err := sent.open(&whole); err != nil {
		fail(w, http.StatusBadRequest, err)
		return
	}
	whole.Attachment = sent.Attachment
	req, role, err := screen(&whole)
	if err == nil {
		err = v.may(role)
	}
	if err != nil {
		fail(w, http.StatusForbidden, err)
		return
	}
	if req.Activity != nil && !v.seesKeys() {
		req.Activity.Keys = false
	}
	var back parcel
	reply, err := c.deliver(v, req, min(sent.Timeout, maxForwardTimeout))
	if err == nil {
		back.Attachment = reply.Attachment
		back.Message, err = reply.MarshalMsg(nil)
	}
	relay(w, back, err)
}

func (c *Console) deliver(v visitor, req *wire.Request, timeout time.Duration) (*wire.Reply, error) {
	if req.Admin != nil {
		return v.Relay("", req, timeout)
	}
	overview, err := c.watcher.overview()
	if err != nil {
		return nil, err
	}
	i := slices.IndexFunc(overview.Servers, func(s api.Server) bool { return s.ID == req.To })
	if i < 0 {
		return nil, admin.Refusal("there is no such server")
	}
	return v.Relay(overview.Servers[i].Address, req, timeout)
}
