package test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"testing"

	"baton.example/baton/internal/ops/local"
)

func TestARequestIsFoundInTheLogByItsID(t *testing.T) {
	share(t)
	c := startCluster(t, local.Options{Servers: 3, Adjust: func(p *local.Process) {
		p.Command = append([]string{"env", "BATON_LOG_FORMAT=json", "BATON_LOG_LEVEL=debug"}, p.Command...)
	}})
	must(t, c.user("s1").createBucket("bucket"))
	request := c.signed("s1", http.MethodGet, "bucket/two%0Alines", nil)
	response, err := http.DefaultClient.Do(request)
	must(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	must(t, err)
	id := response.Header.Get("X-Amz-Request-Id")
	if id == "" || !strings.Contains(string(body), "<RequestId>"+id+"</RequestId>") {
		t.Fatalf("the id is %q, and the body %s", id, body)
	}

	c.eventually(func() error {
		log, err := os.ReadFile(c.Process("s1").Log)
		must(t, err)
		if _, signature, _ := strings.Cut(request.Header.Get("Authorization"), "Signature="); bytes.Contains(log, []byte(signature)) {
			t.Fatal("the log has the signature")
		}
		for lines := json.NewDecoder(bytes.NewReader(log)); ; {
			var line struct {
				ID     string `json:"request_id"`
				Path   string
				Status int
			}
			if err := lines.Decode(&line); err != nil {
				return fmt.Errorf("looking for request %s: %w", id, err)
			}
			if line.ID == id && line.Path == "/bucket/two\nlines" && line.Status == http.StatusNotFound {
				return nil
			}
		}
	})
}
