package test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
)

func (c *cluster) startConsole(flags ...string) *os.Process {
	cmd := exec.Command(binary, "console", "--cluster", c.File, "--listen", strings.TrimPrefix(c.Console, "http://"))
	cmd.Args = append(cmd.Args, flags...)
	cmd.Stderr = c.t.Output()
	must(c.t, cmd.Start())
	c.t.Cleanup(func() { must(c.t, errors.Join(cmd.Process.Signal(syscall.SIGTERM), cmd.Wait())) })
	c.awaitStatus(c.Console, http.StatusOK)
	return cmd.Process
}

// holder returns the cluster as the holder of a new credential sees it: through a cluster file that has no secret.
func (c *cluster) holder(name, role string) *cluster {
	c.t.Helper()
	file := filepath.Join(c.t.TempDir(), name+".json")
	must(c.t, os.WriteFile(file, ask[json.RawMessage](c, "credential", "create", name, "--role", role), 0o600))
	described, err := local.Load(file)
	must(c.t, err)
	return &cluster{t: c.t, Running: &local.Running{Cluster: described, File: file}}
}

// tries runs a command, and returns what it says if it fails.
func (c *cluster) tries(command string) (problem string) {
	var said bytes.Buffer
	cmd := exec.CommandContext(c.t.Context(), binary, append(strings.Fields(command), "--cluster", c.File)...)
	cmd.Stderr = &said
	if err := cmd.Run(); err != nil {
		return err.Error() + ": " + said.String()
	}
	return ""
}

func (c *cluster) expectRefusal(command, words string) {
	c.t.Helper()
	if problem := c.tries(command); !strings.Contains(problem, words) {
		c.t.Errorf("baton %s: got %q, want a failure with %q", command, problem, words)
	}
}

// callAPI sends a call such as "GET /api/v1/keys" with the holder's token.
func (c *cluster) callAPI(call, body string) (int, string) {
	method, path, _ := strings.Cut(call, " ")
	request, err := http.NewRequestWithContext(c.t.Context(), method, c.Console+path, strings.NewReader(body))
	must(c.t, err)
	request.Header.Set("Authorization", "Bearer "+c.Token)
	return send(request)
}

func TestEachRoleGivesItsCommandsUnderItsOwnName(t *testing.T) {
	share(t)
	c := startCluster(t, local.Options{Servers: 4})
	c.startConsole()
	must(t, c.user("s1").createBucket("designs"))
	must(t, c.user("s1").put("designs", "logo", content(1, 100_000)))
	roles := []string{"watch", "teams", "operate"}
	holders := []*cluster{c.holder("wes", roles[0]), c.holder("tam", roles[1]), c.holder("ana", roles[2])}
	for least, commands := range [][]string{
		{"status", "routes", "changes", "usage", "quota designs", "wait --until settled"},
		{"quota designs --files 50", "key create ink --write designs", "key list", "export"},
		{"move --bucket designs --in 0s", "locate designs logo", "audit --read", "drain s4 --in 0s", "credential list"},
		{"credential create eve --role operate", "secret rotate", "import teams.json", "control recover", "console --listen 127.0.0.1:0"},
	} {
		for _, command := range commands {
			for i, holder := range holders {
				switch {
				case least == len(roles):
					holder.expectRefusal(command, "needs the cluster's secret")
				case i < least:
					holder.expectRefusal(command, "needs the role "+roles[least])
				default:
					same(t, roles[i]+" runs "+command, holder.tries(command), "")
				}
			}
		}
	}
	page, err := os.ReadFile("../docs/operate/access.md")
	must(t, err)
	_, exceptions, _ := strings.Cut(string(page), "| `operate` | All but ")
	exceptions, _, _ = strings.Cut(exceptions, "\n")
	for _, name := range []string{"credential create", "secret", "import", "control recover", "console", "standby"} {
		if !strings.Contains(exceptions, "`"+name+"`") {
			t.Errorf("the table of roles does not say that %s needs the secret", name)
		}
	}
	said, err := exec.CommandContext(t.Context(), binary, "standby", "status", "--to", holders[2].File).CombinedOutput()
	if err == nil || !strings.Contains(string(said), "needs the cluster's secret") {
		t.Errorf("operate runs standby status: %v: %s", err, said)
	}
	by := map[string]string{}
	for _, change := range slices.Backward(ask[[]api.Change](c, "changes")) {
		by[strings.Fields(change.Order)[0]] = change.By
	}
	if !strings.HasPrefix(by["credential"], "root (") || by["quota"] != "tam" || by["key"] != "tam" || by["move"] != "ana" {
		t.Errorf("the first order of each kind was recorded as given by %v", by)
	}
	same(t, "keys, which do not include credentials", len(ask[[]api.Key](c, "key", "list")), 2)
	c.expectRefusal("credential create ana --role watch", "already")
	c.expectRefusal("credential create root --role watch", "stands for")
	c.expectRefusal("credential create eve --role boss", "must be watch, teams or operate")
	c.expectRefusal("credential create eve --role watch --console http://console.test", "in the clear")

	same(t, "revoking", holders[2].tries("credential revoke tam"), "")
	holders[1].expectRefusal("status", "revoked")
	c.holder("tam", "teams")
	holders[1].expectRefusal("key create ink --admin", "revoked")
	c.expectNowhere(holders[2].Token)

	c.kill("c1", "c2")
	c.eventually(func() error {
		if status, body := holders[0].callAPI("GET /api/overview", ""); status != http.StatusBadGateway || !strings.Contains(body, "1 of 3 control members answer") {
			return errors.New(body)
		}
		return nil
	})
}

func TestAServiceManagesTeamsOverHTTP(t *testing.T) {
	share(t)
	c := startCluster(t, local.Options{Servers: 3})
	c.startConsole()
	must(t, c.user("s1").createBucket("designs"))
	service, watcher := c.holder("sign-up", "teams"), c.holder("graphs", "watch")
	expect := func(by *cluster, call, body string, status int, words string) string {
		t.Helper()
		got, answer := by.callAPI(call, body)
		if got != status || !strings.Contains(answer, words) {
			t.Fatalf("%s: got %d %s, want %d with %s", call, got, answer, status, words)
		}
		return answer
	}
	var key, twin keyPair
	must(t, json.Unmarshal([]byte(expect(service, "POST /api/v1/keys", `{"name": "ink", "write": ["designs"]}`, 200, "secret_key")), &key))
	expect(service, "PUT /api/v1/quotas/designs", `{"max_files": 1}`, 200, `"max_files":1`)
	team := c.as(key).user("s2")
	must(t, team.put("designs", "first", []byte("content")))
	wantCode(t, "a second file", "QuotaExceeded", team.put("designs", "second", nil))
	expect(watcher, "GET /api/v1/usage?bucket=designs", "", 200, `"bytes":7,"files":1`)
	expect(service, "GET /api/v1/keys?name=ink", "", 200, key.AccessKey)

	// An access key is no secret, so it must not lead to its secret key.
	id, _ := config.ParseKeyID(key.AccessKey)
	must(t, json.Unmarshal([]byte(expect(service, "POST /api/v1/keys", fmt.Sprintf(`{"name": "ink", "admin": true, "token": %d}`, id.Token), 200, "")), &twin))
	if twin.SecretKey == key.SecretKey {
		t.Error("a key's secret was shown again")
	}

	for _, call := range []string{"POST /api/v1/keys", "GET /api/v1/keys", "DELETE /api/v1/keys/" + key.AccessKey, "PUT /api/v1/quotas/designs", "GET /api/v1/export"} {
		expect(watcher, call, "{}", 403, "needs the role teams")
	}
	for _, call := range []string{"POST /api/move", "POST /api/drain", "POST /api/rebalance", "POST /api/cancel"} {
		expect(service, call, "{}", 403, "needs the role operate")
	}
	expect(service, "POST /api/v1/keys", `{"name": "ink"}`, 400, "with read, write, read_all or admin")
	expect(service, "POST /api/v1/keys", `{"name": "ink", "read": ["absent"]}`, 400, "no bucket")
	expect(service, "POST /api/v1/keys", `{"name": "ann", "read": ["designs"], "prefix": "ann/", "expires": "1h"}`,
		200, `"prefix":"ann/","expires":"2`)
	expect(service, "POST /api/v1/keys", `{"name": "ann", "read": ["designs"], "prefix": ""}`, 400, `"prefix is 1 to`)
	expect(service, "DELETE /api/v1/keys/expired", "", 200, "[]")
	expect(watcher, "DELETE /api/v1/keys/expired", "", 403, "needs the role teams")
	expect(service, "PUT /api/v1/quotas/designs", `{"max_bytes": -1}`, 400, "negative")
	expect(service, "GET /api/v1/usage?bucket=absent", "", 400, "no bucket")
	expect(service, "DELETE /api/v1/keys/"+key.AccessKey, "", 200, `"everywhere":true`)
	wantCode(t, "a revoked key", "InvalidAccessKeyId", team.delete("designs", "first"))
	c.kill("s2")
	expect(service, "DELETE /api/v1/keys/"+key.AccessKey, "", 202, `"unconfirmed":["s2"]`)
	expect(service, "DELETE /api/v1/keys/"+config.KeyID{Born: 1, Token: 1}.String(), "", 400, "there is no key")
	service.Token += "X"
	expect(service, "GET /api/v1/usage", "", 401, "mistyped")
}
