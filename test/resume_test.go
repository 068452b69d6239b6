package test

import (
	"encoding/json"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/proto/api"
)

// rebootWithout cuts every machine's power, and starts all but the dead.
func (c *cluster) rebootWithout(dead ...string) {
	c.t.Helper()
	c.cutPower(slices.Concat(c.controls(), c.serversBut())...)
	members := slices.DeleteFunc(c.controls(), func(name string) bool { return slices.Contains(dead, name) })
	c.restart(slices.Concat(members, c.serversBut(dead...))...)
}

// loadedThroughAMove starts checked load, and returns once it has run through a handover.
func (c *cluster) loadedThroughAMove() *load {
	c.t.Helper()
	l := c.startLoad()
	c.move(api.Move{Routes: loadBuckets, In: time.Second})
	c.awaitComplete()
	return l
}

func TestThePageOnPowerCutsWorksAsTyped(t *testing.T) {
	share(t)
	page, err := os.ReadFile("../docs/operate/power-cut.md")
	must(t, err)
	c := startCluster(t, local.Options{Servers: 6})
	l := c.loadedThroughAMove()
	dead := c.owners(l.hot)[0]
	c.rebootWithout(dead, "c3")
	c.eventually(func() error {
		s, err := c.operator.Status()
		if err == nil && (s.Stopped.ForSalvage.Routes > 0 || !slices.Equal(s.Stopped.ForResume.Down, []string{dead}) ||
			s.Routes.Refusing != s.Stopped.ForResume.Routes) {
			err = fmt.Errorf("%d routes refuse: %+v", s.Routes.Refusing, s.Stopped)
		}
		return err
	})
	c.prints("status", c.Process("c3").Address+" down")
	c.prints("salvage", "baton resume")

	// The page's counts and names are examples.
	alike := func(text string) string {
		text = strings.Join(strings.Fields(text), " ")
		return regexp.MustCompile(`\d+ routes?( waits?)?|(s\d+ )*s\d+`).ReplaceAllString(text, "_")
	}
	var printed string
	for _, step := range regexp.MustCompile(`(?m)^ +(baton|>) (.+)$`).FindAllStringSubmatch(string(page), -1) {
		if step[1] == "baton" {
			printed, err = c.typed(step[2])
			must(t, err)
			c.logf("baton %s:\n%s", step[2], printed)
		} else if !strings.Contains(alike(printed), alike(step[2])) {
			t.Errorf("the page shows %q, which the command does not print", step[2])
		}
	}
	l.verify(powerCutLimit)

	again, err := c.typed("resume --json")
	must(t, err)
	var resumed struct{ Routes *int }
	if err := json.Unmarshal([]byte(again), &resumed); err != nil || resumed.Routes == nil || *resumed.Routes != 0 {
		t.Errorf("a second resume prints %s", again)
	}
}

func TestASiteResumesByItselfIfItIsSetTo(t *testing.T) {
	share(t)
	c := startCluster(t, local.Options{Servers: 6, Settings: []string{"resume-after=2s"}})
	l := c.loadedThroughAMove()
	dead := c.owners(l.hot)[0]
	c.rebootWithout(dead)
	l.verify(powerCutLimit)
	c.prints("changes", "resume-after")
	c.restart(dead)
	c.awaitComplete()
}

func TestRoutesWithTwoDeadOwnersRefusePromptly(t *testing.T) {
	share(t)
	c := startCluster(t, local.Options{Servers: 9})
	l := c.loadedThroughAMove()
	dead := c.owners(l.hot)[:2]
	u := c.user(c.serversBut(dead...)[0])
	c.kill(dead...)
	for _, name := range dead {
		c.awaitHealth(name, api.Down)
	}
	for name, call := range map[string]func() error{
		"GET": func() error { return u.expect(l.hot, "absent", nil) },
		"PUT": func() error { return u.put(l.hot, "absent", make([]byte, 300_000)) },
	} {
		began := time.Now()
		if err := call(); errorCode(err) != "ServiceUnavailable" || time.Since(began) > 2*time.Second {
			t.Errorf("a %s ends with %v after %v", name, err, time.Since(began))
		}
	}
	c.restart(dead...)
	l.verify(fullRestartLimit)
}
