package standby

import (
	"context"
	"fmt"
	"strings"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/sys/abandon"
)

const (
	// switchLag is the most lag with which a switch begins. No site takes writes until the standby has made that up.
	switchLag = 30 * time.Second
	drainPoll = 100 * time.Millisecond
)

// config returns one that is no older than the call.
func (s *Site) config(ctx context.Context) (*config.Config, error) {
	own, err := abandon.OnCancel(ctx, s.Admin.Config)
	return own, s.failure(err)
}

// configs reads the standby first. Otherwise a worker could note a later point of the source in between, and that
// would look as if the source had gone back.
func (p Pair) configs(ctx context.Context) (from, to *config.Config, err error) {
	if to, err = p.To.config(ctx); err != nil {
		return nil, nil, err
	}
	if from, err = p.From.config(ctx); err == nil && from.Cluster.Random == to.Cluster.Random {
		err = fmt.Errorf("%s and %s are the same cluster", p.From.Name, p.To.Name)
	}
	return from, to, err
}

// demote returns once the site can acknowledge no client's write.
func (s *Site) demote(ctx context.Context, own, source *config.Config) (*config.Config, error) {
	if !own.Site.Standby {
		if err := s.Admin.Demote(own, source); err != nil {
			return nil, s.failure(err)
		}
	}
	own, err := s.Admin.AwaitRole(ctx)
	if err == nil && !own.Site.Standby {
		err = errPromoted
	}
	return own, s.failure(err)
}

func (s *Site) promote(ctx context.Context, own *config.Config, say func(string)) error {
	if err := s.endWorkersUploads(ctx, own); err != nil { // that must not keep a site from serving
		say(fmt.Sprintf("uploads that a killed worker had open may stay until they expire: %v", err))
	}
	err := s.Admin.Promote(own)
	if err == nil {
		_, err = s.Admin.AwaitRole(ctx)
	}
	return s.failure(err)
}

// isPaired reports whether To may follow From in its present term.
func (p Pair) isPaired(ctx context.Context, from, to *config.Config) (bool, error) {
	if !to.Site.Standby {
		return false, nil
	}
	if to.Site.Source.Cluster != from.Cluster.Random {
		return false, fmt.Errorf("%s is the standby of another cluster than %s", p.To.Name, p.From.Name)
	}
	var has pairing
	_, err := p.To.load(ctx, pairingFile, &has)
	return has.Term == to.Site.RoleAt, err
}

// attach returns the standby's term. It pairs only a cluster that has nothing to lose.
func (p Pair) attach(ctx context.Context) (config.Version, error) {
	from, to, err := p.configs(ctx)
	if err != nil {
		return 0, err
	}
	if !to.Site.Standby && !from.Site.Standby && isNew(to) {
		if err := p.checkEncryption(from, to); err != nil {
			return 0, err
		}
		if to, err = p.To.demote(ctx, to, from); err != nil {
			return 0, err
		}
	}
	switch paired, err := p.isPaired(ctx, from, to); {
	case paired || err != nil:
		return to.Site.RoleAt, err
	case from.Site.Standby:
		return 0, fmt.Errorf("%s is a standby: give the primary as --from", p.From.Name)
	case !isNew(to):
		return 0, fmt.Errorf("%s has buckets or keys of its own, which following %s would destroy. "+
			"Use a new cluster, or baton standby rejoin if it is the former primary", p.To.Name, p.From.Name)
	}
	return to.Site.RoleAt, p.To.pair(ctx, pairingOf(to, from))
}

// checkEncryption refuses a standby that would store in the clear what its source has acknowledged as encrypted.
func (p Pair) checkEncryption(from, to *config.Config) error {
	if !hasPlainServer(from) && hasPlainServer(to) {
		return fmt.Errorf("%s is encrypted, and %s has servers that are not: encrypt those first", p.From.Name, p.To.Name)
	}
	return nil
}

func hasPlainServer(c *config.Config) bool {
	for s := range c.Servers() {
		if s.Leaves == 0 && s.Encryption == config.Plain {
			return true
		}
	}
	return false
}

func isNew(c *config.Config) bool {
	for b := range c.BucketsByID() {
		if b.Name != config.StandbyBucket {
			return false
		}
	}
	for k := range c.KeysFrom(0) {
		if k.Role == config.NoRole {
			return false
		}
	}
	return true
}

// Switch makes To the primary and From its standby, and loses no write (rule S8). It goes on from where an earlier
// one has stopped. It tells say what it is waiting for.
func (p Pair) Switch(ctx context.Context, say func(string)) error {
	from, to, err := p.configs(ctx)
	if err != nil {
		return err
	}
	if from.Site.Standby && !to.Site.Standby { // only the pairing may be missing, or To was promoted by force
		return p.finishSwitch(ctx, say)
	}
	if err := p.maySwitch(ctx, from, to); err != nil {
		return err
	}
	say("demoting " + p.From.Name)
	if from, err = p.From.demote(ctx, from, to); err == nil {
		say("waiting until " + p.To.Name + " has the last writes")
		err = p.awaitDrained(ctx, from.Site.RoleAt, to.Site.RoleAt)
	}
	if err != nil {
		return fmt.Errorf("%w. Perhaps neither site serves now: run this again with a worker running, "+
			"or go back with baton standby promote --to %s --accept-loss", err, p.From.Name)
	}
	say("promoting " + p.To.Name)
	if err = p.To.promote(ctx, to, say); err == nil {
		// A write that was in doubt at the demotion may yet show at From, with a later date than To's file.
		err = Pair{From: p.To, To: p.From}.release(ctx, from, to)
	}
	if err != nil {
		return fmt.Errorf("%w. Run this again to finish the switch", err)
	}
	return nil
}

func (p Pair) finishSwitch(ctx context.Context, say func(string)) error {
	if _, err := p.To.Admin.AwaitRole(ctx); err != nil {
		return p.To.failure(err)
	}
	stranded, err := Pair{From: p.To, To: p.From}.Rejoin(ctx, say)
	if err == nil && stranded.Files+len(stranded.Revoked) > 0 {
		err = fmt.Errorf("%s had been promoted already, without the last writes: see baton standby rejoin --from %[1]s --to %s",
			p.To.Name, p.From.Name)
	}
	return err
}

// maySwitch refuses, while the primary still serves, a switch that would not soon end well.
func (p Pair) maySwitch(ctx context.Context, from, to *config.Config) error {
	switch paired, err := p.isPaired(ctx, from, to); {
	case err != nil:
		return err
	case !paired:
		return fmt.Errorf("%s is not a standby that follows %s", p.To.Name, p.From.Name)
	case from.Site.Standby:
		return nil
	}
	if t := (&teams{Source: from, Standby: to}); p.strandedKeys(t) > 0 {
		return fmt.Errorf("%d access keys would not work at %s: %s",
			p.strandedKeys(t), p.To.Name, strings.Join(p.missingSecrets(t), " "))
	}
	if err := p.checkEncryption(from, to); err != nil {
		return err
	}
	if keys := revokedOnlyAt(to, from); len(keys) > 0 {
		return fmt.Errorf("%s has revoked access keys that work at %s: replace them, and revoke them there too: %s",
			p.To.Name, p.From.Name, strings.Join(keys, " "))
	}
	all, err := p.To.awaitWorkers(ctx, to.Site.RoleAt)
	switch sum := total(all, to); {
	case err != nil:
		return err
	case to.Site.BreakOf(from) == config.Doubted:
		return fmt.Errorf("the workers are still checking that %s has lost nothing: wait until its lag is a few seconds", p.From.Name)
	case !to.Site.Trusts(from):
		return fmt.Errorf("the history of %s has a break: see baton standby accept --help", p.From.Name)
	case sum.Kept > 0:
		return fmt.Errorf("%d files cannot be copied: baton standby status names them", sum.Kept)
	case sum.Resolved.IsZero():
		return fmt.Errorf("%s has no whole copy yet: wait until baton standby status shows a lag", p.To.Name)
	case time.Since(sum.Resolved) > switchLag:
		return fmt.Errorf("%s is %v behind: wait until that is under %v",
			p.To.Name, time.Since(sum.Resolved).Round(time.Second), switchLag)
	}
	return p.To.checkNoneLost()
}

// awaitWorkers returns once it has seen a worker save each partition.
func (s *Site) awaitWorkers(ctx context.Context, term config.Version) ([partitions]summary, error) {
	first, err := s.summaries(ctx, term)
	all := first
	for part, began := 0, time.Now(); err == nil && part < partitions; {
		switch {
		case all[part].Saves > first[part].Saves && all[part].Worker != "":
			part++
		case time.Since(began) > 3*leaseFor:
			err = fmt.Errorf("no worker keeps %s current: start baton standby run", s.Name)
		default:
			pause(ctx, drainPoll)
			all, err = s.summaries(ctx, term)
		}
	}
	return all, err
}

// awaitDrained returns once To has all that From acknowledged before its demotion, and From is still demoted.
func (p Pair) awaitDrained(ctx context.Context, demoted, term config.Version) error {
	for pause(ctx, drainPoll) {
		all, err := p.To.summaries(ctx, term)
		if err != nil {
			continue
		}
		from, to, err := p.configs(ctx)
		switch {
		case err != nil:
		case from.Site.RoleAt != demoted || to.Site.RoleAt != term:
			return fmt.Errorf("another command has changed the role of %s or %s", p.From.Name, p.To.Name)
		case total(all, to).Drained == demoted:
			return nil
		}
	}
	return fmt.Errorf("%s does not have the last writes yet: %w", p.To.Name, context.Cause(ctx))
}

// Promote makes a standby the primary without its source. It first shows what may be lost, and stops if show fails.
func (s *Site) Promote(ctx context.Context, say func(string), show func(*Status) error) error {
	own, err := s.standbyConfig(ctx)
	if err != nil {
		return err
	}
	status, err := s.statusUnder(ctx, own)
	if err != nil {
		return err
	}
	if err := show(status); err != nil {
		return err
	}
	return s.promote(ctx, own, say)
}

// Accept lets the standby become equal to a source whose history has had a break (rule S4).
func (p Pair) Accept(ctx context.Context) error {
	from, to, err := p.configs(ctx)
	if err != nil {
		return err
	}
	if paired, err := p.isPaired(ctx, from, to); err != nil {
		return err
	} else if !paired {
		return fmt.Errorf("%s is not a standby that follows %s", p.To.Name, p.From.Name)
	}
	if err := p.release(ctx, to, from); err != nil { // first, since workers look at it once the break is accepted
		return err
	}
	return p.To.failure(p.To.Admin.AcceptBreak(to, from))
}
