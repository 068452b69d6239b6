package test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"baton.example/baton/internal/ops/local"
)

func TestASalvageAtTheSourceCostsTheStandbyNoCopy(t *testing.T) {
	share(t)
	east, west := startSites(t, local.Options{Servers: 6}, smallSite())
	must(t, east.user("s1").createBucket("ink"))
	dead := east.owners("ink")
	u := east.user(east.serversBut(dead...)[0])
	files := map[string]string{"large": strings.Repeat("saved", 20_000), "small": "saved"}
	for key, text := range files {
		must(t, u.put("ink", key, []byte(text)))
	}
	west.startWorker(east)
	west.awaitCurrent()

	east.kill(dead...)
	east.eventuallyPrints("salvage --accept-data-loss "+strings.Join(dead, " "), "Salvaged: 1 route")
	east.eventually(func() error { return errors.Join(u.expect("ink", "small", nil), u.expect("ink", "large", nil)) })
	files["since"] = "newer"
	must(t, u.put("ink", "since", []byte("newer")))
	west.eventually(func() error {
		state, errState := west.state()
		since, err := west.inside.Head(t.Context(), "ink", "since")
		isBroken := west.status().Standby.Broken
		if !since.Exists() || !isBroken || !slices.Equal(state.Kept, []string{"ink/large", "ink/small"}) {
			return errors.Join(errState, err, fmt.Errorf("broken: %v, kept: %v, newer: %+v", isBroken, state.Kept, since.Look))
		}
		return nil
	})
	_, err := askStandby[any](t.Context(), "switch", "--from", east.File, "--to", west.File)
	if err == nil || !strings.Contains(err.Error(), "has a break") {
		t.Fatalf("a switch after the salvage ends with %v", err)
	}
	_, err = askStandby[any](t.Context(), "promote", "--to", west.File, "--accept-loss")
	must(t, err)
	for key, text := range files {
		west.eventually(func() error { return west.user("s1").expect("ink", key, []byte(text)) })
	}
}
