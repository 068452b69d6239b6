package main

import (
	"strings"
	"testing"
)

func TestFlagsTakeWhatPeopleType(t *testing.T) {
	for _, c := range []struct{ command, flag, typed, want string }{
		{"move", "for", "7d", "168h0m0s"},
		{"move", "IN", "5 Min", "5m0s"},
		{"drain", "at", "2027-01-06 04:00Z", "2027-01-06T04:00:00Z"},
		{"wait", "until", "Complete", "complete"},
		{"server", "log-format", "JSON", "json"},
		{"init", "controls", "a:1, b:1 ,c:1,", "[a:1,b:1,c:1]"},
		{"init", "endpoints", "\uFEFFhttp://a\r\nhttp://b\r\n\r\nhttp://c\r\n", "[http://a,http://b,http://c]"},
		{"key create", "write", "designs\nthumbnails, avatars", "[designs,thumbnails,avatars]"},
		{"key create", "read", "", "[]"},
		{"server", "dir", "/mnt/a,1\n/mnt/b\n", `["/mnt/a,1",/mnt/b]`},
		{"move", "in", "10", "write a number and its unit"},
		{"move", "at", "2027-01-06 04:00", "add the zone"},
		{"move", "routes", "5,000", "write a whole number"},
	} {
		cmd, _, _ := rootCommand().Find(strings.Fields(c.command))
		err := cmd.ParseFlags([]string{"--" + c.flag, c.typed})
		if err == nil && cmd.Flag(c.flag).Value.String() != c.want || err != nil && !strings.Contains(err.Error(), c.want) {
			t.Errorf("%s --%s %q: got %v, %v", c.command, c.flag, c.typed, cmd.Flag(c.flag).Value, err)
		}
	}
}
