package identity

import (
	"errors"
	"testing"

	"baton.example/baton/internal/proto/config"
)

func TestFoldersThatNothingElseVouchesFor(t *testing.T) {
	ours := config.ClusterID{Random: 7}
	label := func(secret uint64) Folder {
		return Folder{Content: Label{Server: "s1", Cluster: ours, Secret: secret, Disk: secret}.encode()}
	}
	old := Folder{Content: []byte("s1\n")}
	unused := Folder{Content: old.Content, Unused: true}
	for name, test := range map[string]struct {
		told    *config.ClusterID
		folders []Folder
		refused bool
	}{
		"another secret, empty records and no controller": {nil, []Folder{{}, {}, label(2)}, true},
		"another secret on the first disk":                {nil, []Folder{{}, label(2)}, false},
		"this secret, empty records and no controller":    {nil, []Folder{{}, {}, label(1)}, false},
		"another secret, and a controller":                {&ours, []Folder{{}, {}, label(2)}, false},
		"another secret, and labelled records":            {nil, []Folder{label(3), {}, label(2)}, false},
		"an earlier release's pieces in a new cluster":    {&ours, []Folder{{}, old}, true},
		"an earlier release's name, and no piece":         {&ours, []Folder{{}, unused}, false},
	} {
		err := Self{Name: "s1", Secret: 1, Cluster: test.told}.Check(test.folders)
		if errors.Is(err, ErrStranger) != test.refused {
			t.Errorf("%s: %v", name, err)
		}
	}
}
