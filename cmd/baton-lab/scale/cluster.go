package scale

import (
	"errors"
	"fmt"
	"net/http"

	"github.com/spf13/cobra"

	"baton.example/baton/client"
	"baton.example/baton/internal/ops/admin"
	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/proto/rpc"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/env"
	"baton.example/baton/internal/sys/secret"
)

// cluster is a connection to the control plane, the peer ports and the S3 ports.
type cluster struct {
	network *rpc.Client
	plane   *wire.ControlPlane
	admin   *admin.Client
	files   *client.Client
}

func connect(cmd *cobra.Command) (*cluster, error) {
	described, err := local.Load(cmd.Flag("cluster").Value.String())
	if err != nil {
		return nil, err
	}
	key, err := secret.Load(described.SecretFile)
	if err != nil {
		return nil, err
	}
	files, err := client.New(client.Options{Endpoints: described.Endpoints(), AccessKey: described.AccessKey, SecretKey: described.SecretKey})
	if err != nil {
		return nil, err
	}
	rt, network, controls := env.Real(0), rpc.NewClient(key.TLS()), described.ControlAddresses()
	return &cluster{network, wire.NewControlPlane(rt, network, controls), admin.NewClient(rt, network, controls), files}, nil
}

func (c *cluster) close() {
	c.network.Close()
	c.files.Close()
}

// send makes an S3 request that has no body and gets none.
func (c *cluster) send(cmd *cobra.Command, method, path string) (http.Header, error) {
	r, err := http.NewRequestWithContext(cmd.Context(), method, "/"+path, nil)
	if err != nil {
		return nil, err
	}
	response, err := c.files.RoundTrip(r)
	if err != nil {
		return nil, err
	}
	if response.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s %s: %s", method, path, response.Status)
	}
	return response.Header, errors.Join(err, response.Body.Close())
}
