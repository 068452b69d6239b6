package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spf13/cobra"
)

// settingsFrom returns what a command with a few flags makes of a file, or its error.
func settingsFrom(t *testing.T, file string, args ...string) string {
	path := filepath.Join(t.TempDir(), "baton.yaml")
	if err := os.WriteFile(path, []byte(file), 0o600); err != nil {
		t.Fatal(err)
	}
	cmd := &cobra.Command{SilenceErrors: true, SilenceUsage: true, Run: func(*cobra.Command, []string) {}}
	zone, weight := cmd.Flags().String("home-zone", "", ""), cmd.Flags().Float64("weight", 1, "")
	controls, set := cmd.Flags().StringSlice("controls", nil, ""), cmd.Flags().StringArray("set", nil, "")
	cobra.CheckErr(cmd.MarkFlagRequired("home-zone"))
	takeSettings(cmd)
	cmd.SetArgs(append(args, "--config", path))
	if err := cmd.Execute(); err != nil {
		return strings.TrimPrefix(err.Error(), path+": ")
	}
	return fmt.Sprintf("%s %v %v %v", *zone, *weight, *controls, *set)
}

func TestSettingsFiles(t *testing.T) {
	const all = "01 2.5 [a:1 b:1] [grace=1s look-back=2s]"
	for _, c := range []struct{ file, want string }{
		{"home-zone: 01\nweight: 2.5\ncontrols: [a:1, b:1]\nset:\n  grace: 1s\n  look-back: 2s\n", all},
		{"\ufeff# typed\r\n\r\nHome_Zone: '01' \r\nWEIGHT: 2.5\r\ncontrols: a:1, b:1\r\n---\r\nset: [grace=1s, look-back=2s]", all},
		{"\xff\xfeh\x00o\x00m\x00e\x00-\x00z\x00o\x00n\x00e\x00:\x00 \x00n\x00o\x00", "no 1 [] []"},
		{"# nothing\n", `required flag(s) "home-zone" not set`},
		{"home-zone=a\n", "line 1: write each setting as NAME: VALUE"},
		{"home-zone: a\nwieght: 2\n", `line 2: there is no setting "wieght"`},
		{"home-zone: a\nHOME_ZONE: b\n", "line 2: home-zone is set twice"},
		{"home-zone:\n", "line 1: home-zone needs a value"},
		{"home-zone: [a, b]\n", "line 1: home-zone takes one value"},
		{"home-zone: a\nweight: 2,5\n", `line 2: invalid argument "2,5"`},
		{"#" + strings.Repeat("x", maxSettingsBytes), "it is larger than 1 MiB"},
	} {
		if got := settingsFrom(t, c.file); !strings.HasPrefix(got, c.want) {
			t.Errorf("%.80q gave %q, not %q", c.file, got, c.want)
		}
	}
}

func TestFlagsOverrideTheEnvironmentWhichOverridesTheFile(t *testing.T) {
	t.Setenv("BATON_HOME_ZONE", "environment")
	t.Setenv("BATON_CONTROLS", "e:1,e:2")
	got := settingsFrom(t, "home-zone: file\ncontrols: f:1\nweight: 3\n", "--home-zone", "flag")
	if want := "flag 3 [e:1 e:2] []"; got != want {
		t.Errorf("got %q, not %q", got, want)
	}
}
