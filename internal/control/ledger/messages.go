package ledger

import (
	"bytes"
	"encoding/gob"
	"errors"
	"fmt"
	"sync"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/format"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/env"
)

// Members talk in Admin commands whose payloads are gob. It matches fields by name, so these types can grow too.
const commandPrefix = "member."

// command is a kind of request, with its argument and result.
type command[In, Out any] struct {
	name    string
	timeout time.Duration
}

const transferTimeout = 20 * time.Second // for a message that holds the whole config

// statusCommand takes the servers and members that an operator declares lost, if any.
func statusCommand() command[[]string, status] {
	return command[[]string, status]{"status", 500 * time.Millisecond}
}
func fetchCommand() command[nonce, history] { return command[nonce, history]{"fetch", transferTimeout} }
func foundCommand() command[founding, bool] { return command[founding, bool]{"found", transferTimeout} }
func admitCommand() command[string, admission] {
	return command[string, admission]{"admit", transferTimeout}
}

// nonce names one wait, during which a member's archive does not change.
type nonce uint64

// status is what a member says of itself.
type status struct {
	Members  []string
	Waiting  nonce // 0 while it is in an epoch
	Leads    bool  // and serves
	Admits   bool  // it leads, though it may serve only once another member has joined
	Unshown  bool  // its archive has a version that it cannot show yet
	Rank     rank
	Promised epoch
	Heard    config.Version // the highest version that a server has claimed while this member waited
	Lost     []string
	Problem  string // why it is waiting
	Formats  format.Range
	Cluster  config.ClusterID  // of its archive, when it last began to wait
	Moved    map[string]string // by name, where each server has last called from, if its config gives another address

	Encrypted bool // its whole directory is, which it knows only in an epoch

	Retired []clusterID // the secrets that its file marks so
	Stale   bool        // one of those may open what its etcd holds
	Renews  epoch       // the last that it has ended for that reason. The others must leave it too.
}

// addresses are where servers have called from, by name, if their configs give other addresses.
type addresses map[string][]string

// movedServers pools what the members know. A server calls only one of them at a time.
func movedServers(members []answer[status]) addresses {
	moved := addresses{}
	for _, m := range members {
		for name, address := range m.value.Moved {
			moved[name] = append(moved[name], address)
		}
	}
	return moved
}

// founding invites a waiting member into a new epoch.
type founding struct {
	Waiting nonce
	Ticket  admission
}

func (c command[In, Out]) call(net wire.Network, address string, in In) (out Out, err error) {
	var payload bytes.Buffer
	if err := gob.NewEncoder(&payload).Encode(in); err != nil {
		return out, err
	}
	reply, err := call(net, address, &wire.Request{Admin: &wire.Admin{Command: commandPrefix + c.name}, Attachment: payload.Bytes()}, c.timeout)
	if err != nil {
		return out, err
	}
	if reply.Status != wire.OK {
		return out, fmt.Errorf("%s: %s", address, reply.Problem)
	}
	err = gob.NewDecoder(bytes.NewReader(reply.Attachment)).Decode(&out)
	return out, err
}

// route registers the function that answers the command.
func (c command[In, Out]) route(routes map[string]wire.Handler, answer func(In) (Out, error)) {
	routes[commandPrefix+c.name] = func(req *wire.Request) *wire.Reply {
		var in In
		if err := gob.NewDecoder(bytes.NewReader(req.Attachment)).Decode(&in); err != nil {
			return wire.Fail(err)
		}
		var payload bytes.Buffer
		out, err := answer(in)
		if err := errors.Join(err, gob.NewEncoder(&payload).Encode(out)); err != nil {
			return wire.Fail(err)
		}
		return &wire.Reply{Attachment: payload.Bytes()}
	}
}

func call(net wire.Network, address string, req *wire.Request, timeout time.Duration) (*wire.Reply, error) {
	return wire.Call(env.Real(0), net, address, req, timeout)
}

// answer is one address's result.
type answer[T any] struct {
	address string
	value   T
	err     error
}

// askAll asks every address at once, and returns the answers in the same order.
func askAll[T any](addresses []string, ask func(address string) (T, error)) []answer[T] {
	answers := make([]answer[T], len(addresses))
	var all sync.WaitGroup
	for i, address := range addresses {
		all.Go(func() {
			value, err := ask(address)
			answers[i] = answer[T]{address, value, err}
		})
	}
	all.Wait()
	return answers
}
