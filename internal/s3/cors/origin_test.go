package cors

import (
	"strings"
	"testing"
)

func TestAnOriginMustBeOneThatABrowserCanSend(t *testing.T) {
	for want, patterns := range map[string][]string{
		"": {
			"*", "null", "https://app.example.com", "HTTPS://App.Example.com", "http://localhost:3000", "http://localhost:*",
			"*.example.com", "https://*.example.com", "http*://example.com", "*://example.com", "http://[::1]:8080", "https://*",
			"http*", "http://example.com:443", "capacitor://localhost",
		},
		"needs its scheme":   {"localhost:3000", "example.com", "localhost:*", "app.*.com"},
		"leave out the port": {"https://example.com:443", "http://example.com:80", "https://*.example.com:443"},
		"nothing else": {
			"https://example.com?a", "https://example.com#a", "https://me@example.com", "https://", "http://example.com:",
			"http://example.com:99999", "http://example.com:0300", "http://example.com:web",
		},
	} {
		for _, pattern := range patterns {
			if got := originProblem(pattern); !strings.Contains(got, want) || want == "" && got != "" {
				t.Errorf("%s: got %q, want %q", pattern, got, want)
			}
		}
	}
}
