package server

import (
	"testing"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/format"
)

func TestAServerThatMissedARiseOfTheFormatIsRefused(t *testing.T) {
	boots := []config.Boot{{Name: "current", Formats: format.Spoken()}, {Name: "older", Formats: format.Range{Newest: format.Newest - 1}}}
	cfg, _, err := new(config.Config).Apply((&config.Delta{Format: format.Newest, Boots: boots}).Encode())
	if err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct {
		who     string
		sender  config.ServerID
		boot    config.Version
		refused bool
	}{
		{"an operator", 0, 0, false},
		{"a current server", 1, 1, false},
		{"an older server", 2, 1, true},
		{"its next boot, which this config does not show yet", 2, 2, false},
	} {
		if err := checkFormat(cfg, c.sender, c.boot); (err != nil) != c.refused {
			t.Errorf("%s: got %v", c.who, err)
		}
	}
}
