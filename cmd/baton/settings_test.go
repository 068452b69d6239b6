package main

import (
	"errors"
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
	sources := takeSettings(cmd)
	cmd.SetArgs(append(args, "--config", path))
	if err := cmd.Execute(); err != nil {
		return strings.TrimPrefix(err.Error(), path+": ")
	}
	overridden := strings.ReplaceAll(strings.Join(sources.overridden, "; "), path, "FILE")
	return fmt.Sprintf("%s %v %v %v%s", *zone, *weight, *controls, *set, overridden)
}

func TestSettingsFiles(t *testing.T) {
	const all = "01 2.5 [a:1 b:1] [grace=1s look-back=2s]"
	for _, c := range []struct{ file, want string }{
		{"home-zone: 01\nweight: 2.5\ncontrols: [a:1, b:1]\nset:\n  grace: 1s\n  look-back: 2s\n", all},
		{"\ufeff# typed\r\n\r\nHome_Zone: '01' \r\nWEIGHT: 2.5\r\ncontrols: a:1, b:1\r\n---\r\nset: [grace=1s, look-back=2s]", all},
		{"\xff\xfeh\x00o\x00m\x00e\x00-\x00z\x00o\x00n\x00e\x00:\x00 \x00n\x00o\x00", "no 1 [] []"},
		{"home-zone: 01\nweight: 2.5\ncontrols: |\n  a:1\n  b:1\nset: |\n  grace=1s\n  look-back=2s\n", all},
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

func TestNoSourceOfASettingLosesInSilence(t *testing.T) {
	t.Setenv("BATON_HOME_ZONE", "a")
	t.Setenv("BATON_CONTROLS", "e:1, e:2")
	for _, c := range []struct{ file, args, want string }{
		{"weight: 3\n", "", "a 3 [e:1 e:2] []"},
		{"home-zone: a\ncontrols: [e:1, e:2]\n", "--home-zone a", "a 1 [e:1 e:2] []"},
		{"home-zone: b\n", "", `line 1: home-zone is "b" here and "a" in BATON_HOME_ZONE: remove one`},
		{"controls: f:1\n", "", `line 1: controls is "f:1" here and "e:1,e:2" in BATON_CONTROLS: remove one`},
		{
			"home-zone: b\n", "--home-zone c",
			"c 1 [e:1 e:2] []--home-zone is c, and not a as BATON_HOME_ZONE says; --home-zone is c, and not b as FILE says",
		},
	} {
		if got := settingsFrom(t, c.file, strings.Fields(c.args)...); got != c.want {
			t.Errorf("%q and %q gave %q, not %q", c.file, c.args, got, c.want)
		}
	}
}

func TestTheImagesDirectoryYieldsToAFile(t *testing.T) {
	defaultDir = "/data"
	defer func() { defaultDir = "" }()
	for file, want := range map[string]string{"zone: a\n": "[/data]", "dir: /disk\n": "[/disk]", "dir: [/b, /a]\n": "[/b,/a]"} {
		cmd, path := serverCommand(), filepath.Join(t.TempDir(), "baton.yaml")
		err := errors.Join(os.WriteFile(path, []byte(file), 0o600), cmd.ParseFlags([]string{"--config", path}), cmd.PreRunE(cmd, nil))
		if got := cmd.Flag("dir").Value.String(); err != nil || got != want {
			t.Errorf("%q gave %q and %v, not %q", file, got, err, want)
		}
	}
}

func TestArgumentsThatCouldBeMisreadAreRefused(t *testing.T) {
	t.Setenv("BATON_CLUSTER", "")
	const accepted = "name the cluster with"
	for line, want := range map[string]string{
		"server --zone a --zone b":            `--zone takes one value, and is given both "a" and "b"`,
		"control --dir=a --set x=1 --dir b":   "--dir takes one value",
		"quota B --bytes 1GB --bytes 2GB":     "--bytes takes one value",
		"status --json --json=false":          "--json takes one value",
		"quota B --bytes 1.5GB --bytes 1.5GB": accepted,
		"control recover --lost s1 --lost s2": accepted,
		"quota B --bytes 1,5GB":               "without commas",
		"quota B --files 1,000":               "not a whole number",
		"server --cache 1,5GB":                "without commas",
		"bench --size 1,5MB":                  "without commas",
		"nonsense --dir a --dir b":            "unknown command",
	} {
		if err := run(t.Context(), strings.Fields(line)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, not %q", line, err, want)
		}
	}
}
