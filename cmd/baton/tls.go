package main

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"

	"github.com/spf13/cobra"

	"baton.example/baton/internal/sys/certs"
)

// tlsFlags put a server's S3 port, or the console, behind TLS.
type tlsFlags struct {
	files  certs.Files
	config *tls.Config // nil for plain HTTP
}

func (f *tlsFlags) register(cmd *cobra.Command) {
	cmd.Flags().StringVar(&f.files.Cert, "tls-cert", "", "serve over TLS, with the certificate chain in this PEM `file`; a renewed one is taken up within a second")
	cmd.Flags().StringVar(&f.files.Key, "tls-key", "", "the PEM `file` with the certificate's private key")
	cmd.MarkFlagsRequiredTogether("tls-cert", "tls-key")
}

// load reads the files, if there are any, follows them until ctx ends, and returns the port's URL scheme.
func (f *tlsFlags) load(ctx context.Context, log *slog.Logger) (scheme string, err error) {
	if f.files == (certs.Files{}) {
		return "http", nil
	}
	served, err := certs.Load(f.files)
	if err != nil {
		return "", fmt.Errorf("--tls-cert and --tls-key: %w", err)
	}
	go served.Follow(ctx, log)
	f.config = served.TLS()
	return "https", nil
}

func (f *tlsFlags) secure(l net.Listener) net.Listener {
	if f.config == nil {
		return l
	}
	return tls.NewListener(l, f.config)
}
