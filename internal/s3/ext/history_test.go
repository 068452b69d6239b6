package ext

import (
	"net/http"
	"testing"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/client/shared/sigv4"
	"baton.example/baton/internal/proto/config"
)

func TestABackupIsToldOfALossThatItsClusterAcceptedAsAStandby(t *testing.T) {
	latest := &config.Config{Version: 9, Cluster: config.ClusterID{Random: 1}, Site: config.Site{EverAcceptedAt: 5}}
	for since, want := range map[config.Version]string{4: extension.BreakLost, 5: ""} {
		answer := http.Header{}
		TellHistory(answer, sigv4.Query{{Name: extension.SinceParam, Value: config.Point{Cluster: 1, Version: since}.String()}}, latest)
		if got := answer.Get(extension.BreakHeader); got != want {
			t.Errorf("the break since version %d is %q, want %q", since, got, want)
		}
	}
}
