package console

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/base64"
	"errors"
	"net/http"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"baton.example/baton/internal/ops/admin"
)

const (
	sessionLife = 12 * time.Hour
	maxName     = 64
)

// sessions signs tokens with a key that dies with the process, so restarting the console signs everyone out.
// The password is 128 random bits, so guesses need no limit.
type sessions struct {
	password, key []byte
}

func newSessions(password string) *sessions {
	if password == "" {
		panic("console: a password is required")
	}
	return &sessions{password: []byte(password), key: []byte(rand.Text())}
}

func (s *sessions) sign(claim []byte) string {
	mac := hmac.New(sha256.New, s.key)
	mac.Write(claim)
	return base64.RawURLEncoding.EncodeToString(claim) + "." + base64.RawURLEncoding.EncodeToString(mac.Sum(nil))
}

func (s *sessions) open(name string) (token string) {
	return s.sign([]byte(strconv.FormatInt(time.Now().Add(sessionLife).Unix(), 10) + " " + name))
}

func (s *sessions) check(token string) (name string, ok bool) {
	encoded, _, _ := strings.Cut(token, ".")
	claim, err := base64.RawURLEncoding.DecodeString(encoded)
	if err != nil || !hmac.Equal([]byte(s.sign(claim)), []byte(token)) {
		return "", false
	}
	digits, name, _ := strings.Cut(string(claim), " ")
	end, err := strconv.ParseInt(digits, 10, 64)
	return name, err == nil && time.Now().Unix() < end
}

// Link returns a URL that signs in whoever opens it. The token is in the fragment, which browsers do not send.
func (c *Console) Link(base, name string) string { return base + "/#" + c.sessions.open(name) }

func (c *Console) signIn(w http.ResponseWriter, r *http.Request) {
	form, err := decode[struct{ Name, Password string }](r)
	name := strings.TrimSpace(form.Name)
	switch {
	case err != nil:
		fail(w, http.StatusBadRequest, err)
	case subtle.ConstantTimeCompare([]byte(strings.TrimSpace(form.Password)), c.sessions.password) != 1:
		c.log.Warn("a sign-in to the console was refused", "client", r.RemoteAddr)
		fail(w, http.StatusUnauthorized, errors.New("that is not this cluster's console_password"))
	case name == "" || utf8.RuneCountInString(name) > maxName:
		fail(w, http.StatusBadRequest, errors.New("give a name of 1 to 64 characters, for the record of changes"))
	default:
		answer(w, http.StatusOK, c.sessions.open(name))
	}
}

// call answers a request of someone who has signed in. The operator gives orders in their name.
type call func(w http.ResponseWriter, r *http.Request, operator *admin.Client)

func (c *Console) signedIn(next call) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		name, ok := c.sessions.check(strings.TrimPrefix(r.Header.Get("Authorization"), "Bearer "))
		if !ok {
			fail(w, http.StatusUnauthorized, errors.New("sign in first"))
			return
		}
		next(w, r, c.operator.As(name+" (console)"))
	}
}
