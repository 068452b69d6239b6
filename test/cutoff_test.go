package test

import (
	"net/http"
	"testing"

	"baton.example/baton/internal/local"
)

func TestAServerThatIsCutOffSaysThatItIsNotReady(t *testing.T) {
	share(t)
	links := &network{t: t}
	c := startCluster(t, local.Options{Servers: 4, Adjust: links.adopt})
	l := c.startLoad()
	l.serverFails = true
	heal := links.partition(&cut{victim: "s4", pid: c.PID("s4"), deaf: true, mute: true})
	c.awaitStatus(c.Process("s4").Endpoint+"/-/ready", http.StatusServiceUnavailable)
	c.awaitStatus(c.Process("s1").Endpoint+"/-/ready", http.StatusOK)
	heal()
	c.awaitStatus(c.Process("s4").Endpoint+"/-/ready", http.StatusOK)
	l.verifyUnharmed()
}
