package admin

import (
	"maps"
	"slices"
	"sync"
	"time"

	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/env"
)

const (
	// coverTimeout is short, so that the controller hears from the driver well before it would let another take over.
	coverTimeout = 2 * time.Second
	coverAskers  = 64
)

// prover collects the proofs that a batch may stop. For each obligation it first has all the servers fence the route and report the
// ends of their logs. Then it waits until two owners have merged the logs that far, and have the bytes. The ends are kept from
// one attempt to the next. Otherwise, on a busy route, they would move on faster than the owners reach them.
type prover struct {
	*Client
	fenced map[config.RouteID]record.WindowNum
	ends   map[config.ServerID]wire.Sender
	proofs map[config.RouteID]record.WindowNum
}

func (c *Client) newProver() *prover {
	return &prover{c, map[config.RouteID]record.WindowNum{}, map[config.ServerID]wire.Sender{}, map[config.RouteID]record.WindowNum{}}
}

// attempt asks once, and reports whether every obligation is now proven.
func (p *prover) attempt(state *api.RedeployState) bool {
	obligations := state.Unproven
	unfenced := slices.DeleteFunc(slices.Clone(obligations), func(c api.Obligation) bool { return p.fenced[c.Under.Route] == c.Under.Window })
	if len(unfenced) > 0 {
		fences, ends := p.ask(state.Addresses, unfenced, nil, wire.Fenced)
		maps.Copy(p.ends, ends)
		for i, c := range unfenced {
			if fences[i] == len(c.Owners)+len(c.Leaving) {
				p.fenced[c.Under.Route] = c.Under.Window
			}
		}
	}
	obligations = slices.DeleteFunc(slices.Clone(obligations), func(c api.Obligation) bool { return p.fenced[c.Under.Route] != c.Under.Window })
	var logs []wire.Sender
	for _, id := range slices.Sorted(maps.Keys(p.ends)) {
		// Only a server that is still asked would show that it has restarted.
		if slices.ContainsFunc(obligations, func(c api.Obligation) bool { return c.Owners.Has(id) || slices.Contains(c.Leaving, id) }) {
			logs = append(logs, p.ends[id])
		}
	}
	holders, ends := p.ask(state.Addresses, obligations, logs, wire.HasBytes)
	for id, end := range ends {
		if end.Boot != p.ends[id].Boot {
			clear(p.fenced) // the server has restarted, so no owner will reach the end that we noted
			return false
		}
	}
	proven := 0
	for i, c := range obligations {
		if holders[i] >= config.Quorum {
			p.proofs[c.Under.Route] = c.Under.Window
			proven++
		}
	}
	return proven == len(state.Unproven)
}

// ask counts, for each obligation, the servers that have come as far as want. Those that are leaving can only be Fenced:
// they have not pulled for a window that they do not own. It also returns the Sender of each answer.
func (p *prover) ask(
	addresses map[config.ServerID]string, obligations []api.Obligation, logs []wire.Sender, want wire.Coverage,
) (counts []int, senders map[config.ServerID]wire.Sender) {
	places := map[config.ServerID][]int{}
	for i, c := range obligations {
		for _, id := range slices.Concat(c.Owners[:], c.Leaving) {
			places[id] = append(places[id], i)
		}
	}
	var mu sync.Mutex
	counts, senders = make([]int, len(obligations)), map[config.ServerID]wire.Sender{}
	env.Each(p.rt, slices.Sorted(maps.Keys(places)), coverAskers, func(id config.ServerID) {
		question := &wire.Cover{Logs: logs}
		for _, i := range places[id] {
			question.Routes = append(question.Routes, obligations[i].Under)
		}
		reply, err := wire.Call(p.rt, p.net, addresses[id], &wire.Request{To: id, Cover: question}, coverTimeout)
		if refusal(reply, err) != nil || reply.Cover == nil || len(reply.Cover.Routes) != len(question.Routes) {
			return // the obligations stay unproven, which the controller's next answer says
		}
		mu.Lock()
		defer mu.Unlock()
		senders[id] = reply.From
		for slot, coverage := range reply.Cover.Routes {
			if coverage >= want {
				counts[places[id][slot]]++
			}
		}
	})
	return counts, senders
}

func (p *prover) proven() []config.Progress {
	var proofs []config.Progress
	for _, id := range slices.Sorted(maps.Keys(p.proofs)) {
		proofs = append(proofs, config.Progress{Route: id, Window: p.proofs[id]})
	}
	return proofs
}
