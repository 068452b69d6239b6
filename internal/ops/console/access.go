package console

import (
	"errors"
	"fmt"
	"net/http"
	"strings"

	"baton.example/baton/internal/ops/admin"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/sys/connlimit"
)

// visitor is whoever has shown a token. Their client gives orders in their name.
type visitor struct {
	*admin.Client
	role config.Role
	// stillKnown checks the token again. If it returns false, it has answered.
	stillKnown func() bool
}

// receive decodes a visitor's body. They may have held its end back until their token was revoked, so that is checked again.
// If it returns false, it has answered.
func receive[T any](w http.ResponseWriter, r *http.Request, v visitor) (T, bool) {
	value, err := decode[T](r)
	if err != nil {
		fail(w, http.StatusBadRequest, err)
	}
	return value, err == nil && v.stillKnown()
}

// may returns the refusal of a visitor whose role is too low.
func (v visitor) may(needed config.Role) error {
	if v.role < needed {
		return fmt.Errorf("this needs the role %s, and the credential has the role %s", api.NameOf(needed), api.NameOf(v.role))
	}
	return nil
}

// call answers a visitor's request.
type call func(w http.ResponseWriter, r *http.Request, v visitor)

// identify takes a credential's token or a session's. If it returns false, it has answered.
func (c *Console) identify(w http.ResponseWriter, r *http.Request, token string) (visitor, bool) {
	if !strings.HasPrefix(token, admin.TokenPrefix) {
		name, ok := c.sessions.check(token)
		if !ok {
			fail(w, http.StatusUnauthorized, errors.New("sign in first, or send a credential's token"))
		}
		return visitor{Client: c.operator.As(api.Root + " (" + name + ", console)"), role: config.Operate}, ok && c.secretHolds(w)
	}
	credential, err := c.operator.CheckCredential(token)
	switch {
	case errors.As(err, new(admin.Refusal)):
		c.refusals.Do(func() { c.log.Warn("a token was refused", "client", r.RemoteAddr) })
		fail(w, http.StatusUnauthorized, err)
	case err != nil:
		fail(w, http.StatusBadGateway, c.watcher.outage())
	default:
		return visitor{Client: c.operator.As(credential.Name), role: credential.Role.Role()}, true
	}
	return visitor{}, false
}

// secretHolds reports whether the secret from which the console derives its password and new keys is still the cluster's.
// If it returns false, it has answered.
func (c *Console) secretHolds(w http.ResponseWriter) bool {
	holds := c.SecretInForce == nil || c.SecretInForce()
	if !holds {
		fail(w, http.StatusServiceUnavailable, errors.New("no control member accepts this console's older secret: restart it with the present secret file"))
	}
	return holds
}

// allow admits those who have at least a role.
func (c *Console) allow(role config.Role, next call) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		v, ok := c.identify(w, r, tokenOf(r))
		if !ok {
			return
		}
		if err := v.may(role); err != nil {
			fail(w, http.StatusForbidden, err)
			return
		}
		v.stillKnown = func() bool {
			_, known := c.identify(w, r, tokenOf(r))
			return known
		}
		connlimit.Keep(r)
		next(w, r, v)
	}
}
