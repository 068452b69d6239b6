package cors

import (
	"fmt"
	"net/url"
	"strconv"
	"strings"
)

// originProblem says why no browser would send an origin that matches a pattern, or returns "".
func originProblem(pattern string) string {
	example := strings.ToLower(pattern)
	if before, after, wild := strings.Cut(example, "*"); wild {
		example = before + wildcardFiller(before, after) + after
	}
	u, err := url.Parse(example)
	switch {
	case example == "null":
		return ""
	case !strings.Contains(example, "://"):
		return fmt.Sprintf("the origin %q needs its scheme, such as http:// or https://", pattern)
	case err != nil || u.Hostname() == "" || example != u.Scheme+"://"+u.Host || !hasPlainPort(u):
		return fmt.Sprintf("the origin %q must have a scheme, a host and perhaps a port, and nothing else", pattern)
	case u.Scheme == "http" && u.Port() == "80", u.Scheme == "https" && u.Port() == "443":
		return fmt.Sprintf("the origin %q must leave out the port %s, as browsers do", pattern, u.Port())
	}
	return ""
}

// wildcardFiller returns text that a * may stand for. It supplies the scheme if the pattern leaves room for one.
func wildcardFiller(before, after string) string {
	if strings.Contains(after, "://") {
		return "x"
	}
	for _, scheme := range []string{"http://", "https://"} {
		if rest, ok := strings.CutPrefix(scheme, before); ok {
			return rest + "1"
		}
	}
	return "1" // fits a host and a port alike
}

// hasPlainPort reports whether a URL has no port, or one that is written as browsers write it.
func hasPlainPort(u *url.URL) bool {
	if u.Port() == "" {
		return !strings.HasSuffix(u.Host, ":")
	}
	_, err := strconv.ParseUint(u.Port(), 10, 16)
	return err == nil && u.Port()[0] != '0'
}
