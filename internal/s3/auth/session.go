package auth

import (
	"hash/maphash"
	"net/http"
	"strings"
	"sync/atomic"

	"baton.example/baton/client/shared/sigv4"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/s3/s3err"
	"baton.example/baton/internal/s3/sts"
)

// opened is a token whose MAC has been checked. That does not show that its parent still exists.
type opened struct {
	token   string
	session *sts.Session
	keyring *sigv4.Keyring
	signer  sts.Signer
	parent  *config.Key // that was last seen to have that signer, or nil
}

// sessions is like callers, but has slots of its own, so that no number of sessions pushes a key out.
type sessions [1 << 14]atomic.Pointer[opened]

// maxCachedToken keeps that cache to tens of megabytes. A policy of a dozen resources fits.
const maxCachedToken = 1024

func invalidToken(why string) error { return s3err.BadRequest("InvalidToken", why) }

// token returns the session's token from a form, a header or a URL. It need not be signed, since it fits only one access key.
func (v *verifier) token() string {
	if v.Form != nil {
		return v.Form.Fields.Get(sigv4.TokenHeader)
	}
	if header := v.R.Header[sigv4.TokenHeader]; header != nil && header[0] != "" {
		return header[0]
	}
	for _, p := range v.Query {
		if p.Value != "" && strings.EqualFold(p.Name, sigv4.TokenHeader) {
			return p.Value
		}
	}
	return ""
}

// authenticateSession returns the session's parent, whose access key the request then counts as.
func (v *verifier) authenticateSession(token string, cfg *config.Config) (_ *config.Key, _ *config.Config, err error) {
	if token == "" {
		return nil, nil, s3err.New(http.StatusForbidden, "InvalidAccessKeyId", "The access key is a session's, and needs its token.")
	}
	slot := &v.sessions[maphash.String(v.seed, v.AccessKey)%uint64(len(v.sessions))]
	cached := slot.Load()
	o := cached
	if o == nil || o.token != token {
		if o, err = v.open(token, cfg); err != nil {
			return nil, nil, err
		}
	}
	if err := v.verify(o.keyring); err != nil {
		return nil, nil, err
	}
	// A session's end is like a presigned URL's: it stops no call that has begun, or that a gateway has to send again.
	v.SessionEnded = v.signatureTime().Unix() >= o.session.Expires
	v.AccessKey, v.Session = sts.ParentOf(o.token), o.session
	key := v.root.access
	if id, named := config.ParseKeyID(v.AccessKey); named {
		if key, cfg, err = v.recentKey(id); err != nil {
			return nil, nil, err
		}
	}
	if key == nil || key != o.parent {
		if v.signerOf(v.AccessKey, key) != o.signer {
			return nil, nil, sigv4.UnknownKey()
		}
		o = &opened{o.token, o.session, o.keyring, o.signer, key}
	}
	if o != cached && len(token) <= maxCachedToken {
		slot.Store(o)
	}
	return key, cfg, nil
}

// open checks a token that is not cached. As in verifyAfresh, a parent that has yet to arrive may derive from any secret.
func (v *verifier) open(token string, cfg *config.Config) (*opened, error) {
	parent := sts.ParentOf(token)
	id, named := config.ParseKeyID(parent)
	key := v.root.access
	if named {
		key = cfg.Key(id)
	}
	var signers []sts.Signer
	switch {
	case key != nil:
		signers = append(signers, v.signerOf(parent, key))
	case id.Born <= cfg.Version:
		return nil, sigv4.UnknownKey()
	default:
		for digest := range v.SecretOf {
			signers = append(signers, v.signerOf(parent, &config.Key{Secret: digest}))
		}
	}
	for _, signer := range signers {
		if signer == "" {
			continue
		}
		if session, credentials := signer.Open(token); session != nil && credentials.AccessKey == v.AccessKey {
			return &opened{strings.Clone(token), session, v.root.keyring.With(credentials), signer, key}, nil
		}
	}
	return nil, invalidToken("The token is not one that this cluster has given out with this access key.")
}

// signerOf is empty for what cannot sign a request. A key's signer comes from the same line of the cluster's secret as the key,
// so a rotation ends only the root's sessions, as it ends the root's credentials.
func (a *Authenticator) signerOf(accessKey string, key *config.Key) sts.Signer {
	switch {
	case a.IsRoot(key) && accessKey == a.Root.AccessKey:
		return sts.Signer(a.Seals[0])
	case a.IsRoot(key) && a.NextRoot != nil && accessKey == a.NextRoot.AccessKey:
		return sts.Signer(a.Seals[1])
	case a.IsRoot(key), key == nil, key.Role != config.NoRole, a.SecretOf[key.Secret] == nil:
		return ""
	}
	return sts.Signer(a.SecretOf[key.Secret]("the sessions of " + accessKey)) // no access key has that form
}

// Mint returns the token and the credentials of a session. The parent is one that Authenticate has returned for the access key.
func (a *Authenticator) Mint(accessKey string, parent *config.Key, s *sts.Session) (string, sigv4.Credentials) {
	return a.signerOf(accessKey, parent).Sign(accessKey, s)
}
