package ledger

import (
	"context"
	"fmt"
	"slices"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/wire"
)

// Recover tells the waiting members which servers and members are lost for good, by name or address, and waits
// until one leads. It passes each new reason for the wait to progress. The members forget the list once they are in an epoch.
func Recover(ctx context.Context, net wire.Network, members, lost []string, progress func(reason string)) (config.Version, error) {
	members = slices.Sorted(slices.Values(members))
	for reason := ""; ; {
		answers := askAll(members, func(address string) (status, error) { return statusCommand().call(net, address, lost) })
		if i := slices.IndexFunc(answers, func(a answer[status]) bool { return a.value.Leads }); i >= 0 {
			return answers[i].value.Rank.Version, nil
		}
		// The first member that answers is the one that founds, and so knows the reason.
		var now string
		if i := slices.IndexFunc(answers, func(a answer[status]) bool { return a.err == nil }); i >= 0 {
			now = answers[i].value.Problem
		} else {
			now = "no control member answers: " + describe(answers)
		}
		if now != reason && now != "" {
			reason = now
			progress(reason)
		}
		if !sleep(ctx, pollEvery) {
			return 0, fmt.Errorf("the control plane has not recovered: %s", reason)
		}
	}
}
