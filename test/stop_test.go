package test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"baton.example/baton/internal/ops/local"
)

// fetch returns a status of 0 if there is no answer.
func fetch(url string) (status int, body string) {
	response, err := (&http.Client{Transport: &http.Transport{DisableKeepAlives: true}, Timeout: patience}).Get(url)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body) // the caller looks at the text
	return response.StatusCode, string(text)
}

func (c *cluster) awaitStatus(url string, want int) {
	c.t.Helper()
	c.eventually(func() error {
		if status, body := fetch(url); status != want {
			return fmt.Errorf("%s: status %d: %s", url, status, body)
		}
		return nil
	})
}

func withDefaultNotice(p *local.Process) {
	if i := slices.Index(p.Command, "--stop-notice"); i >= 0 {
		p.Command = slices.Delete(p.Command, i, i+2)
	}
}

// Clients that never retry follow a load balancer's choice, while an upload outlasts the closing of the port.
func TestNoRequestFailsWhileAServerStops(t *testing.T) {
	share(t)
	const bucket, clients = "busy", 8
	c := startCluster(t, local.Options{Servers: 3, Adjust: withDefaultNotice})
	leaving, users := c.Process("s1").Endpoint, []user{c.user("s1"), c.user("s2")}
	must(t, users[0].createBucket(bucket))

	var chosen atomic.Int32
	var served [2]atomic.Int32
	loading, endLoad := context.WithCancel(t.Context())
	defer endLoad()
	var tasks errgroup.Group
	for client := range clients {
		tasks.Go(func() error {
			for i := 0; loading.Err() == nil; i++ {
				server, key, body := chosen.Load(), fmt.Sprint("file-", client), content(i, 1+i%3*20<<10)
				if err := users[server].put(bucket, key, body); err != nil {
					return err
				}
				if err := users[server].expect(bucket, key, body); err != nil {
					return err
				}
				served[server].Add(1)
			}
			return nil
		})
	}
	awaitMore := func(server int) {
		for goal, giveUp := served[server].Load()+clients, time.Now().Add(patience); served[server].Load() < goal; time.Sleep(time.Millisecond) {
			if time.Now().After(giveUp) {
				endLoad()
				t.Fatalf("the clients have stopped: %v", tasks.Wait())
			}
		}
	}

	slow := content(0, 3<<20)
	rest, feed := io.Pipe()
	upload := c.signed("s1", http.MethodPut, bucket+"/slow", io.MultiReader(bytes.NewReader(slow[:1<<20]), rest))
	upload.ContentLength = int64(len(slow))
	uploaded := make(chan error, 1)
	go func() {
		response, err := http.DefaultClient.Do(upload)
		if err == nil {
			_ = response.Body.Close()
			if response.StatusCode != http.StatusOK {
				err = fmt.Errorf("the slow upload: %s", response.Status)
			}
		}
		uploaded <- err
	}()
	awaitMore(0)

	exited := make(chan error, 1)
	go func() { exited <- c.Terminate("s1") }()
	c.awaitStatus(leaving+"/-/ready", http.StatusServiceUnavailable)
	c.awaitStatus(leaving+"/-/live", http.StatusOK)
	awaitMore(0) // a load balancer takes a while to act
	chosen.Store(1)
	c.awaitStatus(leaving+"/-/live", 0)
	c.awaitStatus(c.Process("s1").Monitor+"/-/ready", http.StatusServiceUnavailable)
	_, err := feed.Write(slow[1<<20:])
	must(t, err)
	must(t, feed.Close())
	must(t, <-uploaded)
	must(t, <-exited)
	awaitMore(1)
	endLoad()
	must(t, tasks.Wait())
	must(t, users[1].expect(bucket, "slow", slow))
}
