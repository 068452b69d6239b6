package control

import (
	"strings"
	"testing"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/wire"
)

func TestAClusterIsEncryptedOnceNoFolderIsPlain(t *testing.T) {
	for _, last := range []string{"a plain server", "a plain member", "a silent member"} {
		withCluster(t, 3, Options{}, func(c *cluster) {
			boot := func(id config.ServerID, folders config.Encryption) wire.Status {
				request := c.registration(id, true)
				request.Register.Boot.Encryption = folders
				return c.call(request).Status
			}
			members := func(allAnswered bool, plain ...string) {
				l := c.ledgers[0]
				l.set(func() { l.plain, l.allAnswered = plain, allAnswered })
			}
			expect := func(complete bool, plain string) {
				time.Sleep(time.Second)
				shown := must(c.admin.Status())(c).Encryption
				equal(c, "encrypted, with "+last+" last", shown.Complete, complete)
				equal(c, "the plain processes", strings.Join(shown.Plain, " "), plain)
			}
			boot(1, config.Protected)
			boot(2, config.BesideSecret)
			switch last {
			case "a plain server":
				members(true)
				expect(false, "s3")
			case "a plain member":
				members(true, "c2")
				boot(3, config.Protected)
				expect(false, "c2")
			default:
				boot(3, config.Protected)
				expect(false, "")
			}
			boot(3, config.Protected)
			members(true)
			expect(true, "")
			equal(c, "beside the secret", strings.Join(must(c.admin.Status())(c).Encryption.BesideSecret, " "), "s2")
			equal(c, "a plain boot", boot(3, config.Plain), wire.Failed)
			equal(c, "a plain boot of a new server", boot(4, config.Plain), wire.Failed)
			expect(true, "")
		})
	}
}
