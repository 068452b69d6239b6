package ledger

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/wire"
)

// Recover tells the members which servers and members are lost for good, by name or address, and waits
// until a majority are in an epoch, and one leads and has shown all its versions. It passes each new reason for the wait to progress.
// The members keep the list until their epoch ends.
func Recover(ctx context.Context, net wire.Network, members, lost []string, progress func(reason string)) (config.Version, error) {
	members = slices.Sorted(slices.Values(members))
	for reason := ""; ; {
		answers := askAll(members, func(address string) (status, error) { return statusCommand().call(net, address, lost) })
		// A leader believes in itself for a while after it has lost its quorum, and keeps no list meanwhile.
		inEpoch := count(answers, func(a answer[status]) bool { return a.err == nil && !isWaiting(a) })
		i := slices.IndexFunc(answers, func(a answer[status]) bool { return a.value.Leads && !a.value.Unshown })
		if i >= 0 && inEpoch >= majority(members) {
			return answers[i].value.Rank.Version, nil
		}
		if now := whyNoLeader(members, answers); now != reason {
			reason = now
			progress(reason)
		}
		if !sleep(ctx, pollEvery) {
			return 0, fmt.Errorf("the control plane has not recovered: %s", reason)
		}
	}
}

// whyNoLeader takes the members' answers in order of address.
func whyNoLeader(members []string, answers []answer[status]) string {
	present := slices.DeleteFunc(slices.Clone(answers), func(a answer[status]) bool { return a.err != nil })
	absent := slices.DeleteFunc(slices.Clone(answers), func(a answer[status]) bool { return a.err == nil })
	switch {
	case len(present) == 0:
		return "no control member answers: " + describe(absent)
	case len(present) < majority(members):
		return fmt.Sprintf("only %d of %d control members answer, and %d must: start %s, with an empty directory if its disk is lost",
			len(present), len(answers), majority(members), describe(absent))
	}
	// The first member that answers is the one that founds, and so knows the reason.
	return cmp.Or(present[0].value.Problem, "the members are electing a leader")
}
