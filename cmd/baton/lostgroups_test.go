package main

import (
	"strings"
	"testing"

	"baton.example/baton/internal/proto/api"
)

func TestASalvageShowsItsLargestGroupsFirst(t *testing.T) {
	var shown strings.Builder
	showLostGroups(&shown, []api.LostGroup{{Group: 1}, {Group: 2, Bytes: 5}, {Group: 3}, {Group: 4, Bytes: 9}})
	var order string
	for _, row := range strings.Split(shown.String(), "\n")[2:6] {
		order += row[:1]
	}
	if order != "4213" {
		t.Errorf("it shows:\n%s", &shown)
	}
}
