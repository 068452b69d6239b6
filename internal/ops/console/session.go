package console

import (
	"crypto/rand"
	"crypto/subtle"
	"errors"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"
	"unicode/utf8"

	"baton.example/baton/internal/ops/admin"
)

const (
	sessionLife = 12 * time.Hour
	maxSessions = 1000 // one more ends the oldest
	maxName     = 64
)

// sessions are those of the root, who signs in with the password. They live in memory,
// so restarting the console signs everyone out.
// The password is 128 random bits, so guesses need no limit.
type sessions struct {
	password []byte

	mu   sync.Mutex
	live []session // oldest first
}

type session struct {
	token, name string
	end         time.Time
}

func (s session) has(token string) bool {
	return subtle.ConstantTimeCompare([]byte(s.token), []byte(token)) == 1
}

func newSessions(password string) *sessions {
	if password == "" {
		panic("console: a password is required")
	}
	return &sessions{password: []byte(password)}
}

func (s *sessions) open(name string) (token string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	token = rand.Text()
	s.live = append(s.live[max(0, len(s.live)+1-maxSessions):], session{token, name, time.Now().Add(sessionLife)})
	return token
}

func (s *sessions) check(token string) (name string, ok bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, known := range s.live {
		if known.has(token) {
			return known.name, time.Now().Before(known.end)
		}
	}
	return "", false
}

func (s *sessions) close(token string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.live = slices.DeleteFunc(s.live, func(known session) bool { return known.has(token) })
}

func tokenOf(r *http.Request) string {
	return strings.TrimPrefix(r.Header.Get("Authorization"), "Bearer ")
}

// Link returns a URL that signs in whoever opens it. The token is in the fragment, which browsers do not send.
func (c *Console) Link(base, name string) string { return base + "/#" + c.sessions.open(name) }

func (c *Console) signIn(w http.ResponseWriter, r *http.Request) {
	form, err := decode[struct{ Name, Password string }](r)
	name, password := strings.TrimSpace(form.Name), strings.TrimSpace(form.Password)
	switch {
	case err != nil:
		fail(w, http.StatusBadRequest, err)
	case strings.HasPrefix(password, admin.TokenPrefix):
		// The page sends the token itself from now on, so that its revocation signs the page out.
		if _, ok := c.identify(w, r, password); ok {
			answer(w, http.StatusOK, password)
		}
	case subtle.ConstantTimeCompare([]byte(password), c.sessions.password) != 1:
		c.log.Warn("a sign-in to the console was refused", "client", r.RemoteAddr)
		fail(w, http.StatusUnauthorized, errors.New("that is neither a credential's token nor this cluster's console_password"))
	case name == "" || utf8.RuneCountInString(name) > maxName:
		fail(w, http.StatusBadRequest, errors.New("give a name of 1 to 64 characters, for the record of changes"))
	case c.secretHolds(w):
		answer(w, http.StatusOK, c.sessions.open(name))
	}
}

// signOut ends a password's session. It asks no control member, so it works in an outage.
func (c *Console) signOut(w http.ResponseWriter, r *http.Request) {
	if _, ok := c.sessions.check(tokenOf(r)); !ok {
		fail(w, http.StatusUnauthorized, errors.New("there is no such session"))
		return
	}
	c.sessions.close(tokenOf(r))
	answer(w, http.StatusOK, struct{}{})
}
