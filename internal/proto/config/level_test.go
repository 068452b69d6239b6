package config

import (
	"errors"
	"testing"

	"baton.example/baton/internal/proto/format"
)

func TestTheFormatOnlyRisesAndANewerOneIsRefused(t *testing.T) {
	c, _, err := new(Config).Apply((&Delta{Format: format.Newest}).Encode())
	if err == nil {
		c, _, err = c.Apply(new(Delta).Encode())
	}
	if err == nil {
		c, err = Decode(c.Encode())
	}
	if err != nil || c.Format != format.Newest {
		t.Fatalf("a change and a snapshot did not keep the format: %+v, %v", c, err)
	}
	if _, _, err := c.Apply((&Delta{Format: format.Newest - 1}).Encode()); err == nil {
		t.Error("the format fell")
	}
	if _, _, err := c.Apply((&Delta{Format: format.Newest + 1}).Encode()); !errors.Is(err, format.ErrUnsupported) {
		t.Errorf("a change to a newer format: %v", err)
	}
	if _, err := Decode((&Config{Format: format.Newest + 1}).Encode()); !errors.Is(err, format.ErrUnsupported) {
		t.Errorf("a snapshot of a newer format: %v", err)
	}
}
