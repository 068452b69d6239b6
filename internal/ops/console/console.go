// Package console is the door for those who lack the cluster's secret: the operator's web page, the HTTP API for teams,
// and the commands that are given with a credential.
//
// A session is a token that the page keeps and sends in a header. There is no cookie: cookies ignore ports, so a browser
// would give one to the S3 port of the same host, and send it on behalf of any page that a user has stored there.
package console

import (
	"context"
	"embed"
	"io/fs"
	"log/slog"
	"net/http"
	"time"

	"github.com/klauspost/compress/gzhttp"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"baton.example/baton/internal/ops/admin"
	"baton.example/baton/internal/ops/backup"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/sys/secret"
)

//go:embed page
var embedded embed.FS

// policy lets the page run only its own files, and makes the browser refuse to take any string as markup.
const policy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'"

// Console serves the page for one cluster.
type Console struct {
	// SecretInForce is set during a rotation. It asks whether the cluster still accepts the older secret.
	SecretInForce func() bool
	// HasNewestSecret is for admin.Teams.
	HasNewestSecret func() bool
	// Gateways are asked whether they are ready.
	Gateways Gateways
	// Snapshots, if set, lists the vault of the cluster's backup.
	Snapshots func(context.Context) ([]backup.Snapshot, error)

	operator *admin.Client
	secret   secret.Secret
	sessions *sessions
	refusals rate.Sometimes
	watcher  watcher
	log      *slog.Logger
	// forwarding counts the bytes of the large requests that are in memory.
	forwarding *semaphore.Weighted
}

// New returns a console that admits the holders of credentials, and of the secret's password.
func New(operator *admin.Client, key secret.Secret, log *slog.Logger) *Console {
	return &Console{
		operator: operator, secret: key, sessions: newSessions(key.ConsolePassword()), refusals: rate.Sometimes{Interval: time.Second},
		watcher: watcher{operator: operator}, log: log, forwarding: semaphore.NewWeighted(maxForwardBytes),
	}
}

// Server returns a server for a TCP or TLS listener.
func (c *Console) Server() *http.Server {
	page, _ := fs.Sub(embedded, "page") // it fails only for a malformed name
	mux := http.NewServeMux()
	mux.Handle("GET /", http.FileServerFS(page))
	mux.HandleFunc("POST /api/session", c.signIn)
	mux.HandleFunc("POST /api/sign-out", c.signOut)
	mux.Handle("GET /api/overview", gzhttp.GzipHandler(c.allow(config.Watch, c.getOverview)))
	mux.Handle("GET /api/samples", gzhttp.GzipHandler(c.allow(config.Watch, c.getSamples)))
	mux.Handle("GET /api/handovers", gzhttp.GzipHandler(c.allow(config.Watch, c.getHandovers)))
	mux.Handle("GET /api/usage", c.allow(config.Watch, getUsage))
	mux.Handle("GET /api/buckets", c.allow(config.Watch, getBuckets))
	mux.Handle("GET /api/routes", c.allow(config.Watch, getRoutes))
	mux.Handle("POST /api/move", c.allow(config.Operate, planning(move)))
	mux.Handle("POST /api/drain", c.allow(config.Operate, planning(drain)))
	mux.Handle("POST /api/rebalance", c.allow(config.Operate, planning(rebalance)))
	mux.Handle("POST /api/cancel", c.allow(config.Operate, cancel))
	c.serveTeams(mux)
	sized := http.NewServeMux()
	sized.Handle("/", http.MaxBytesHandler(mux, maxBodyBytes))
	sized.Handle("/api/v1/keys", http.MaxBytesHandler(mux, maxKeyOrderBytes))
	sized.Handle("POST "+forwardPath, c.allow(config.Watch, c.forward))
	guarded := http.NewCrossOriginProtection().Handler(sized)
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
