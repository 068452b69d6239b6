//go:build awscli

package test

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

func TestStockClientsBeginAndUseSessions(t *testing.T) {
	share(t)
	directlyAndThroughAGateway(t, func(w *workplace) {
		root := w.c.user("s1")
		must(t, root.put(w.bucket, "bob/a", []byte("his")))
		w.c = w.c.team("app", "--write", w.bucket)
		profiles := fmt.Sprintf("[profile app]\naws_access_key_id = %s\naws_secret_access_key = %s\n"+
			"[profile ann]\nsource_profile = app\nrole_arn = arn:aws:iam::000000000000:role/app\n", w.c.AccessKey, w.c.SecretKey)
		must(t, os.Mkdir(filepath.Join(w.home, ".aws"), 0o700))
		must(t, os.WriteFile(filepath.Join(w.home, ".aws", "config"), []byte(profiles), 0o600))
		must(t, w.runAll(
			[]string{"python3", "clients/sessions.py", w.bucket},
			[]string{"node", "clients/sessions.js", w.bucket},
			[]string{"aws", "--profile", "ann", "s3", "cp", w.tree, "s3://" + w.bucket + "/ann/cli"},
		))
		err := w.run("aws", "sts", "assume-role", "--role-arn", "arn:aws:iam::000000000000:role/app", "--role-session-name", "ann", "--policy", "{}")
		if err == nil || !strings.Contains(err.Error(), "(MalformedPolicyDocument)") {
			t.Errorf("an empty policy ends with %v", err)
		}
		must(t, root.expect(w.bucket, "ann/cli", []byte("text")))
		must(t, root.expect(w.bucket, "bob/a", []byte("his")))
	})
}

func TestTheExamplesForAppsRun(t *testing.T) {
	share(t)
	page, err := os.ReadFile("../docs/start/apps.md")
	must(t, err)
	directlyAndThroughAGateway(t, func(w *workplace) {
		example := func(language string) string {
			code := regexp.MustCompile("(?s)```" + language + "\n(.*?)```").FindSubmatch(page)[1]
			return strings.NewReplacer("designs", w.bucket, "https://s3.example.com", w.endpoint).Replace(string(code))
		}
		root := w.c.user("s1")
		w.c = w.c.team("app", "--write", w.bucket)
		session, err := w.command("python3", "-c", example("python")+`print(json.dumps(session_for("ann")))`).Output()
		must(t, err)
		// This stands in for the page, and for the app's server.
		script := fmt.Sprintf("globalThis.fetch = async () => Response.json(%s);\n%s"+
			`await upload("ann", new File([new Uint8Array(11 << 20)], "film"));`, session, example("js"))
		browser := w.command("node", "--input-type=module")
		browser.Dir, browser.Stdin = "clients", strings.NewReader(script)
		if out, err := browser.CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, out)
		}
		must(t, root.expect(w.bucket, "ann/film", make([]byte, 11<<20)))
	})
}
