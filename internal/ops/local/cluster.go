// Package local runs a whole cluster as child processes on one machine, and keeps the file that describes any cluster.
package local

import (
	"encoding/json"
	"fmt"

	"baton.example/baton/internal/sys/durable"
	"baton.example/baton/internal/sys/typed"
)

// format is the version of the JSON files in a cluster's directory.
const format = 1

// Cluster is the content of cluster.json. Operator commands need only SecretFile and the controls' addresses,
// or else what a Credential has.
type Cluster struct {
	Format          int       `json:"format"`
	AccessKey       string    `json:"access_key"`
	SecretKey       string    `json:"secret_key"`
	SecretFile      string    `json:"secret_file"`
	CAFile          string    `json:"ca_file,omitempty"` // the authority behind the endpoints' certificates, if the system does not know it
	Console         string    `json:"console,omitempty"` // the URL at which baton up serves it
	ConsolePassword string    `json:"console_password"`
	Token           string    `json:"token,omitempty"`
	Region          string    `json:"region,omitempty"` // only for another maker's store
	Bucket          string    `json:"bucket,omitempty"` // only for a backup's vault
	Servers         []Process `json:"servers,omitempty"`
	Controls        []Process `json:"controls"`
	Gateways        []Process `json:"-"`
}

// Process is a server, a control member or a gateway.
type Process struct {
	Name     string   `json:"name,omitempty"`
	Zone     string   `json:"zone,omitempty"`
	Endpoint string   `json:"endpoint,omitempty"` // a server's S3 URL
	Address  string   `json:"address,omitempty"`  // its peer port
	Monitor  string   `json:"monitor,omitempty"`  // the URL of its metrics and profiles
	PID      int      `json:"pid,omitempty"`
	Dir      string   `json:"dir,omitempty"`
	Log      string   `json:"log,omitempty"`
	Command  []string `json:"command,omitempty"`
}

// Load reads a cluster file. A relative secret_file or ca_file is relative to that file.
func Load(path string) (*Cluster, error) {
	var c Cluster
	if err := readJSON(path, &c); err != nil {
		return nil, fmt.Errorf("cluster file: %w", err)
	}
	if c.Format > format {
		return nil, fmt.Errorf("cluster file %s has format %d, and this build reads %d", path, c.Format, format)
	}
	if c.Token == "" && (c.SecretFile == "" || len(c.Controls) == 0) {
		return nil, fmt.Errorf("cluster file %s needs secret_file and controls, or else token and console", path)
	}
	for i, p := range c.Controls {
		if p.Address == "" {
			return nil, fmt.Errorf("cluster file %s: control member %d has no address", path, i+1)
		}
	}
	c.SecretFile, c.CAFile = beside(path, c.SecretFile), beside(path, c.CAFile)
	return &c, nil
}

// LoadStore reads a file that need only say how to reach an S3 store: the keys, and the endpoints of some servers.
func LoadStore(path string) (*Cluster, error) {
	var c Cluster
	if err := readJSON(path, &c); err != nil {
		return nil, err
	}
	if c.AccessKey == "" || c.SecretKey == "" || len(c.Servers) == 0 {
		return nil, fmt.Errorf(`%s needs "access_key", "secret_key" and "servers": [{"endpoint": URL}]`, path)
	}
	c.CAFile = beside(path, c.CAFile)
	return &c, nil
}

// ControlAddresses returns the control members' peer ports.
func (c *Cluster) ControlAddresses() []string { return addresses(c.Controls) }

// Endpoints returns the servers' S3 URLs.
func (c *Cluster) Endpoints() []string {
	urls := make([]string, len(c.Servers))
	for i, p := range c.Servers {
		urls[i] = p.Endpoint
	}
	return urls
}

// Process returns nil for an unknown name.
func (c *Cluster) Process(name string) *Process {
	for _, p := range c.processes() {
		if p.Name == name {
			return p
		}
	}
	return nil
}

func (c *Cluster) processes() (all []*Process) {
	for _, group := range [][]Process{c.Controls, c.Servers, c.Gateways} {
		for i := range group {
			all = append(all, &group[i])
		}
	}
	return all
}

func addresses(processes []Process) []string {
	list := make([]string, len(processes))
	for i, p := range processes {
		list[i] = p.Address
	}
	return list
}

func readJSON[T Cluster | layout](path string, into *T) error {
	return typed.ReadJSON(path, into, typed.AnyFields)
}

func writeJSON[T Cluster | layout](path string, value *T) error {
	b, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return durable.WriteFile(path, append(b, '\n'))
}
