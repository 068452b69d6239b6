package config

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"baton.example/baton/internal/sys/assert"
)

// Apply returns the config that follows c by an encoded Delta, and the routes that it changed, added or removed.
// It refuses a delta that would break an invariant of Route.
func (c *Config) Apply(encoded []byte) (*Config, []RouteID, error) {
	var d Delta
	if err := d.Decode(encoded); err != nil {
		return nil, nil, fmt.Errorf("config change %d: %w", c.Version+1, err)
	}
	e := editor{Config: new(*c)}
	e.succeed(encoded)
	err := cmp.Or(
		e.raiseFormat(d.Format), e.identify(d.Cluster), e.set(d.Settings), each(d.Strays, e.noteStrays),
		e.setSite(d.Site), each(d.RevokeTokens, e.revokeToken),
		each(d.ForgetFormer, e.forgetFormer), each(d.Refute, e.refute), each(d.Boots, e.boot), each(d.Leave, e.leave), each(d.GiveUp, e.giveUp),
		each(d.Migrated, e.migrated),
		each(d.CompleteGroups, e.completeGroup), each(d.CreateGroups, e.createGroup), each(d.WidenGroups, e.widenGroup),
		each(d.MoveSlots, e.moveSlot),
		each(d.GiveUpMembers, e.giveUpMember), each(d.LostDisks, e.loseDisk), each(d.HealMembers, e.healMember),
		each(d.RecallMembers, e.recallMember), each(d.SalvageGroups, e.salvageGroup), each(d.CloseGroups, e.closeGroup), e.closeEras(d.OpenEra),
		each(d.WriteOff, e.writeOff), each(d.Split, e.split), each(d.CreateBuckets, e.createBucket),
		each(d.CreateKeys, e.createKey), each(d.RevokeKeys, e.revokeKey), each(d.DropKeys, e.dropKey), each(d.Regrant, e.regrant),
		each(d.Quotas, e.setQuota), each(d.CORS, e.setCORS), each(d.EndRestores, e.endRestore),
		each(d.Options, e.setOptions), each(d.TakeRemovals, e.takeRemovals),
		each(d.Spend, e.spend), e.noteCalls(d.Calls), e.stepCalendar(d.Calendar),
		each(d.Settle, func(p Progress) error { return e.settle(p, d.SettledAt) }), each(d.AllPulled, e.allPulled), each(d.Complete, e.complete),
		each(d.ForgetPlans, e.forgetPlan), each(d.PutPlans, e.putPlan), each(d.SealGroups, e.sealGroup), e.deleteGroups(d.DeleteGroups),
		each(d.Unplan, e.unplan), each(d.Plan, e.plan), each(d.Fix, e.fix), each(d.Open, e.open),
		each(d.Vouch, e.vouch), each(d.DeleteBuckets, e.deleteBucket), e.redeploy(d.Redeploy), each(d.Changes, e.noteChange),
		e.reach(d.Reached), e.setControls(d.Controls),
		e.noteEncryption(d.Encrypted, len(d.Boots)+len(d.Leave) > 0))
	if err != nil {
		return nil, nil, fmt.Errorf("config change %d: %w", e.Version, err)
	}
	e.noteForStandby(&d, c.Format)
	if !slices.Equal(e.servers, c.servers) {
		e.indexDomains()
	}
	slices.Sort(e.changed)
	changed := slices.Compact(e.changed)
	for _, id := range changed {
		if r := e.Route(id); r != nil {
			r.assertInvariants(c.Route(id))
		}
	}
	assert.That(e.Format >= c.Format, "format %d >= the earlier %d", e.Format, c.Format)
	return e.Config, changed, nil
}

func each[T any](items []T, f func(T) error) error {
	for _, item := range items {
		if err := f(item); err != nil {
			return fmt.Errorf("%T %.200s: %w", item, fmt.Sprintf("%+v", item), err)
		}
	}
	return nil
}

// editor builds a config that nobody else can see yet. It replaces what it changes, since older configs share it.
type editor struct {
	*Config
	changed []RouteID
}

func require(ok bool, problem string) error {
	if !ok {
		return errors.New(problem)
	}
	return nil
}
