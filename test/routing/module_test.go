package routing

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime/debug"
	"slices"
	"strings"
	"testing"
)

// goIn runs the go command in a directory, with the module cache as its only source.
func goIn(t *testing.T, dir string, args ...string) string {
	t.Helper()
	cmd := exec.CommandContext(t.Context(), "go", args...)
	cmd.Dir = dir
	cmd.Env = append(os.Environ(), "GOPROXY=off", "GOSUMDB=off", "GOWORK=off")
	out, err := cmd.CombinedOutput()
	if err != nil {
		t.Fatalf("go %s: %v\n%s", strings.Join(args, " "), err, out)
	}
	return string(out)
}

// The pattern ./... stops at the client's go.mod, so this test brings its packages into the one test command.
func TestTheClientModulePassesItsOwnChecks(t *testing.T) {
	t.Parallel()
	goIn(t, "../../client", "vet", "./...")
	goIn(t, "../../client", "mod", "tidy", "-diff")
	info, _ := debug.ReadBuildInfo()
	race := slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
	goIn(t, "../../client", "test", "-count=1", fmt.Sprint("-race=", race), "./...")
}

const application = `package main

import (
	"fmt"

	"baton.example/baton/client"
	"github.com/aws/aws-sdk-go-v2/service/s3"
)

func main() {
	c, err := client.New(client.Options{Endpoints: []string{"http://127.0.0.1:9000"}, AccessKey: "a", SecretKey: "s"})
	if err != nil {
		panic(err)
	}
	defer c.Close()
	fmt.Print(s3.New(s3.Options{}, c.Configure).Options().UsePathStyle)
}
`

// The steps are read from docs/reference/client.md, and run beside a copy of the client's folder alone.
func TestAnApplicationBuildsWithNoneOfTheServersLibraries(t *testing.T) {
	t.Parallel()
	c := &cluster{T: t}
	app, copied := t.TempDir(), t.TempDir()
	c.must(os.CopyFS(copied, os.DirFS("../../client")))
	c.must(os.WriteFile(filepath.Join(app, "main.go"), []byte(application), 0o600))
	goIn(t, app, "mod", "init", "example.test/app")
	page, err := os.ReadFile("../../docs/reference/client.md")
	c.must(err)
	for _, step := range regexp.MustCompile(`(?m)^    go (mod .*)$`).FindAllStringSubmatch(string(page), -1) {
		args := strings.Fields(step[1])
		for i := range args {
			args[i] = strings.ReplaceAll(args[i], "PATH/TO/client", copied)
		}
		goIn(t, app, args...)
	}
	if out := goIn(t, app, "run", "."); out != "true" {
		t.Errorf("the application printed %q", out)
	}
	allowed := regexp.MustCompile(`^(baton\.example/baton/client|github\.com/aws/.*|github\.com/cespare/xxhash/v2|go|toolchain)@`)
	for edge := range strings.Lines(goIn(t, app, "mod", "graph")) {
		if needed := strings.Fields(edge)[1]; !allowed.MatchString(needed) {
			t.Errorf("the application's modules include %s", needed)
		}
	}
}
