package local

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"

	"baton.example/baton/internal/sys/certs"
)

// WriteGatewayFile writes a cluster file that has only a key and the servers' endpoints, and returns its path.
func (r *Running) WriteGatewayFile(accessKey, secretKey string) (string, error) {
	c := &Cluster{Format: format, AccessKey: accessKey, SecretKey: secretKey, CAFile: r.CAFile}
	for _, endpoint := range r.Endpoints() {
		c.Servers = append(c.Servers, Process{Endpoint: endpoint})
	}
	path := filepath.Join(filepath.Dir(r.File), "gateway.json")
	return path, writeJSON(path, c)
}

// AddGateway runs a program as a gateway with a cluster file, and returns its name once it is serving.
// The gateway is one of the cluster's processes until the cluster stops.
func (r *Running) AddGateway(ctx context.Context, binary, file string) (string, error) {
	port, release, err := FreePorts(2)
	if err != nil {
		return "", err
	}
	defer release() // the ports are then in use
	name, err := r.startGateway(binary, file, port)
	if err != nil {
		return "", err
	}
	return name, r.AwaitReady(ctx, name)
}

func (r *Running) startGateway(binary, file string, port int) (string, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.children == nil {
		return "", errors.New("the cluster has stopped")
	}
	name, listen, monitor := fmt.Sprint("g", len(r.Gateways)+1), loopback(port), loopback(port+1)
	p := Process{
		Name: name, Endpoint: "http://" + listen, Monitor: "http://" + monitor,
		Log:     filepath.Join(filepath.Dir(r.Servers[0].Log), name+".log"),
		Command: []string{binary, "gateway", "--cluster", file, "--listen", listen, "--monitor-listen", monitor},
	}
	if r.CAFile != "" {
		p.useTLS(CertFiles(r.options.Dir))
	}
	r.Gateways = append(r.Gateways, p)
	return name, r.start(r.Process(name))
}

// useTLS moves a process's S3 port to TLS.
func (p *Process) useTLS(files certs.Files) {
	p.Endpoint = "https" + p.Endpoint[len("http"):]
	p.Command = append(p.Command, "--tls-cert", files.Cert, "--tls-key", files.Key, "--domain", certs.LoopbackDomain)
}
