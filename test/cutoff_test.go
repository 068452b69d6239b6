package test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"baton.example/baton/internal/ops/local"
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

func TestAQuietServerStaysReadyWhileOthersAreDown(t *testing.T) {
	share(t)
	c := startCluster(t, local.Options{Servers: 5})
	for i := range 20 {
		must(t, c.user("s1").createBucket(fmt.Sprint("bucket-", i)))
		must(t, c.user("s1").put(fmt.Sprint("bucket-", i), "file", nil))
	}
	c.kill("s4", "s5")
	unready := 0
	for range 80 {
		time.Sleep(100 * time.Millisecond)
		response, err := http.Get(c.Process("s3").Endpoint + "/-/ready")
		must(t, err)
		must(t, response.Body.Close())
		if response.StatusCode != http.StatusOK {
			unready++
		}
	}
	if unready > 20 { // on a crowded machine, both live peers may be slow for a moment
		t.Fatalf("s3 reaches s1 and s2, and was not ready at %d probes of 80", unready)
	}
}
