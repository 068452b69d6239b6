package standby

import (
	"cmp"
	"fmt"

	"baton.example/baton/internal/proto/config"
)

// strandedKeys counts the access keys that work at the source, and whose secret the standby lacks.
func (p Pair) strandedKeys(t *teams) (n int) {
	lacking, has := p.From.Secret.ByDigest(), p.To.Secret.ByDigest()
	oldest := lacking[0].Digest()
	for digest := range has {
		delete(lacking, digest)
	}
	if len(lacking) == 0 {
		return 0
	}
	for k := range t.Source.KeysFrom(0) {
		if _, lacks := lacking[cmp.Or(k.Secret, oldest)]; lacks && k.Role == config.NoRole {
			n++
		}
	}
	return n
}

// missingSecrets has a sentence for each site at which the other's access keys would not work (rule S6).
func (p Pair) missingSecrets(t *teams) (alarms []string) {
	const alarm = "The secret file of %s lacks a secret of %s, whose access keys will not work there: " +
		"append it with the word \"retired\", and restart the servers and the workers."
	if !p.To.hasSecretOf(p.From) || p.strandedKeys(t) > 0 {
		alarms = append(alarms, fmt.Sprintf(alarm, p.To.Name, p.From.Name))
	}
	if !p.From.hasSecretOf(p.To) {
		alarms = append(alarms, fmt.Sprintf(alarm, p.From.Name, p.To.Name))
	}
	return alarms
}

// hasSecretOf reports whether the keys that the other site creates now would work at s.
func (s *Site) hasSecretOf(other *Site) bool {
	_, has := s.Secret.ByDigest()[other.Secret.Digest()]
	return has
}

// revokedOnlyAt returns the access keys that one site has revoked, and that work at the other.
func revokedOnlyAt(site, other *config.Config) []string {
	keys := []string{}
	for k := range other.KeysFrom(0) {
		if site.HasRevoked(k.ID) && site.Key(k.ID) == nil {
			keys = append(keys, k.ID.String())
		}
	}
	return keys
}
