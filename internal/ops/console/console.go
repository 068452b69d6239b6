// Package console is the operator's web page, and the few calls that it makes.
//
// A session is a token that the page keeps and sends in a header. There is no cookie: cookies ignore ports, so a browser
// would give one to the S3 port of the same host, and send it on behalf of any page that a user has stored there.
package console

import (
	"embed"
	"io/fs"
	"log/slog"
	"net/http"
	"time"

	"github.com/klauspost/compress/gzhttp"

	"baton.example/baton/internal/ops/admin"
)

//go:embed page
var embedded embed.FS

// policy lets the page run only its own files, and makes the browser refuse to take any string as markup.
const policy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'"

// Console serves the page for one cluster.
type Console struct {
	operator *admin.Client
	sessions *sessions
	watcher  watcher
	log      *slog.Logger
}

// New returns a console that admits whoever knows the password.
func New(operator *admin.Client, password string, log *slog.Logger) *Console {
	return &Console{operator: operator, sessions: newSessions(password), watcher: watcher{operator: operator}, log: log}
}

// Server returns a server for a TCP or TLS listener.
func (c *Console) Server() *http.Server {
	page, _ := fs.Sub(embedded, "page") // it fails only for a malformed name
	mux := http.NewServeMux()
	mux.Handle("GET /", http.FileServerFS(page))
	mux.HandleFunc("POST /api/session", c.signIn)
	mux.Handle("POST /api/sign-out", c.signedIn(c.signOut))
	mux.Handle("GET /api/overview", gzhttp.GzipHandler(c.signedIn(c.getOverview)))
	mux.Handle("GET /api/samples", gzhttp.GzipHandler(c.signedIn(c.getSamples)))
	mux.Handle("GET /api/usage", c.signedIn(getUsage))
	mux.Handle("GET /api/buckets", c.signedIn(getBuckets))
	mux.Handle("GET /api/routes", c.signedIn(getRoutes))
	mux.Handle("POST /api/move", c.signedIn(planning(move)))
	mux.Handle("POST /api/drain", c.signedIn(planning(drain)))
	mux.Handle("POST /api/rebalance", c.signedIn(planning(rebalance)))
	mux.Handle("POST /api/cancel", c.signedIn(cancel))
	guarded := http.NewCrossOriginProtection().Handler(http.MaxBytesHandler(mux, maxBodyBytes))
	return &http.Server{
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Content-Security-Policy", policy)
			w.Header().Set("Cross-Origin-Opener-Policy", "same-origin")
			w.Header().Set("X-Content-Type-Options", "nosniff")
			w.Header().Set("Cache-Control", "no-store")
			guarded.ServeHTTP(w, r)
		}),
		ReadTimeout: 20 * time.Second, WriteTimeout: time.Minute, IdleTimeout: 2 * time.Minute, MaxHeaderBytes: 32 << 10,
		ErrorLog: slog.NewLogLogger(c.log.Handler(), slog.LevelWarn),
	}
}
