package main

import (
	"log/slog"
	"testing"

	"baton.example/baton/internal/server/identity"
	"baton.example/baton/internal/store/keyfile"
	"baton.example/baton/internal/store/records"
	"baton.example/baton/internal/sys/env"
)

func TestAnyTraceOfUseKeepsAServersFolders(t *testing.T) {
	blank, labelled := identity.Folder{Unused: true}, identity.Folder{Unused: true, Content: []byte("damaged")}
	if !neverJoined([]identity.Folder{{}, blank, blank}) {
		t.Error("blank folders count as used")
	}
	for trace, folders := range map[string][]identity.Folder{
		"the records' label":       {labelled, blank, blank},
		"a disk's label":           {{}, blank, labelled},
		"a piece on a second disk": {{}, blank, {}},
	} {
		if neverJoined(folders) {
			t.Errorf("%s is overlooked", trace)
		}
	}
}

func TestAStoreWithOnlyAConfigIsKept(t *testing.T) {
	st, err := records.OpenDir(env.Real(0), t.TempDir(), keyfile.Ring{Plain: true}, slog.New(slog.DiscardHandler), records.Tuning{})
	if err != nil {
		t.Fatal(err)
	}
	defer st.Close()
	if !holdsNothing(st) {
		t.Error("a new store counts as used")
	}
	err = st.Submit(records.Batch{Values: []records.Value{{Name: "config/note", Data: []byte{1}}}}).Wait()
	if err != nil || holdsNothing(st) {
		t.Errorf("the value is overlooked, or was not stored: %v", err)
	}
}
