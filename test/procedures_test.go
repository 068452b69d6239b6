//go:build awscli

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
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"baton.example/baton/internal/check/known"
	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/proto/api"
)

// desk is where an operator runs the commands of docs/operate/backup.md.
type desk struct {
	t   *testing.T
	dir string
	env []string
}

func newDesk(t *testing.T) *desk {
	dir := t.TempDir()
	return &desk{t, dir, []string{"HOME=" + dir, "PATH=" + filepath.Dir(binary) + ":" + os.Getenv("PATH"), "AWS_EC2_METADATA_DISABLED=true"}}
}

func (d *desk) remote(name, endpoint string, key keyPair) {
	writeStoreFile(d.t, filepath.Join(d.dir, name+".json"), key, endpoint)
}

func (d *desk) use(c *cluster, key keyPair) {
	d.remote("baton", c.Endpoints()[0], key)
	d.env = append(d.env, "BATON_CLUSTER="+c.File)
}

// setUpBackup writes the files of the manual's set-up, given that of the vault's store.
func (d *desk) setUpBackup(c *cluster) {
	d.remote("reader", c.Endpoints()[0], ask[keyPair](c, "key", "create", "backup", "--read-all"))
	vault := addVaultBucket(d.t, filepath.Join(d.dir, "vault.json"))
	must(d.t, os.Link(vault, filepath.Join(d.dir, "pruner.json")))
}

// chooseNewest sets SNAPSHOT.
func (d *desk) chooseNewest() {
	out, err := exec.CommandContext(d.t.Context(), binary, "backup", "list", "--vault", filepath.Join(d.dir, "vault.json")).Output()
	must(d.t, err)
	lines := strings.Split(strings.TrimSpace(string(out)), "\n")
	d.env = append(d.env, "SNAPSHOT="+strings.Fields(lines[len(lines)-1])[0])
}

// otherStore serves a directory as an S3 store that is not Baton. Each folder is a bucket.
func (d *desk) otherStore(name, dir string) {
	port, release, err := local.FreePorts(1)
	must(d.t, err)
	d.t.Cleanup(release)
	address := fmt.Sprint("127.0.0.1:", port)
	cmd := exec.CommandContext(d.t.Context(), "rclone", "serve", "s3", "--addr", address, "--auth-key", "access,secret", dir)
	cmd.Env = d.env
	must(d.t, cmd.Start())
	d.t.Cleanup(func() { _ = cmd.Wait() }) // the test's end kills it
	(&cluster{t: d.t}).awaitStatus("http://"+address, http.StatusBadRequest)
	d.remote(name, "http://"+address, keyPair{"access", "secret"})
}

// follow runs the commands under a heading, as they stand there.
func (d *desk) follow(heading string) {
	d.t.Helper()
	d.run(d.commandsUnder(heading))
}

func (d *desk) commandsUnder(heading string) []string {
	var pages []byte
	for _, name := range []string{"backup.md", "move-in.md"} {
		page, err := os.ReadFile("../docs/operate/" + name)
		must(d.t, err)
		pages = slices.Concat(pages, page, []byte("\n## "))
	}
	_, section, _ := strings.Cut(string(pages), "\n## "+heading+"\n")
	section, _, _ = strings.Cut(section, "\n## ")
	commands := regexp.MustCompile(`(?m)^ {4,}baton .*$`).FindAllString(section, -1)
	if len(commands) == 0 {
		d.t.Fatalf("there is no command under %q", heading)
	}
	return commands
}

func (d *desk) run(commands []string) {
	d.t.Helper()
	for _, command := range commands {
		cmd := exec.CommandContext(d.t.Context(), "sh", "-c", command)
		cmd.Dir, cmd.Env = d.dir, d.env
		out, err := cmd.CombinedOutput()
		d.t.Logf("%s\n%.600s", strings.TrimSpace(command), out)
		must(d.t, err)
	}
}

func (u user) expectAll(t *testing.T, bucket string, files map[string][]byte) {
	t.Helper()
	for name, body := range files {
		must(t, u.expect(bucket, name, body))
	}
}

// The vault is rclone's, which would change the name of a key with two slashes.
func TestMovingInBackingUpAndRestoring(t *testing.T) {
	share(t)
	tree, files := writeTree(t)
	source := t.TempDir()
	must(t, os.Rename(tree, filepath.Join(source, "designs")))
	c, d := startCluster(t, local.Options{Servers: 3}), newDesk(t)
	d.otherStore("old", source)
	d.use(c, ask[keyPair](c, "key", "create", "mover", "--admin"))
	d.follow("Move in")
	root := c.user("s1")
	root.expectAll(t, "designs", files)

	must(t, root.createBucket("empty"))
	must(t, root.put("designs", "mistake", []byte("deleted later")))
	_, err := root.sdk.PutObject(t.Context(), &s3.PutObjectInput{
		Bucket: new("designs"), Key: new("page"), Body: bytes.NewReader(nil), ContentType: new("text/html"), Metadata: map[string]string{"team": "ink"},
	})
	must(t, err)
	ink := ask[keyPair](c, "key", "create", "ink", "--write", "designs")
	ask[api.Quota](c, "quota", "designs", "--bytes", "1GiB")
	files["img//logo"], files["img/logo"] = []byte("two slashes"), []byte("one slash")
	must(t, root.put("designs", "img//logo", files["img//logo"]))
	must(t, root.put("designs", "img/logo", files["img/logo"]))
	d.otherStore("vault", t.TempDir())
	d.setUpBackup(c)
	d.follow("Back up")
	// The same size, and no MD5 to tell it by.
	const film = "films/final cut.mov"
	files[film] = content(99, len(files[film]))
	up, err := root.sendParts("designs", film, files[film])
	must(t, err)
	must(t, root.complete(up))
	must(t, root.delete("designs", "mistake"))
	d.follow("Use many machines")
	d.chooseNewest()
	d.run([]string{"baton backup prune --vault pruner.json --keep 0s"})
	d.follow("Check the vault")

	next := c.successor()
	c.Stop()
	d.use(next, keyPair{next.AccessKey, next.SecretKey})
	d.follow("Restore a whole cluster")
	team := next.as(ink).user("s2")
	must(t, team.delete("designs", film))
	d.follow("Restore some files")
	files["mistake"] = nil
	team.expectAll(t, "designs", files)
	page, err := team.sdk.HeadObject(t.Context(), &s3.HeadObjectInput{Bucket: new("designs"), Key: new("page")})
	must(t, err)
	same(t, "headers", aws.ToString(page.ContentType)+" "+page.Metadata["team"], "text/html ink")
	same(t, "the quota", ask[api.Quota](next, "quota", "designs").MaxBytes, 1<<30)
	same(t, "buckets", next.status().Buckets, 2)
}

func TestLosingTwoZones(t *testing.T) {
	share(t)
	tree, files := writeTree(t)
	source := t.TempDir()
	must(t, os.Rename(tree, filepath.Join(source, "designs")))
	c := startCluster(t, local.Options{Servers: 6, Settings: []string{"code=auto", "code-after=1s"}})
	vault, d := startCluster(t, local.Options{Servers: 3}), newDesk(t)
	d.otherStore("old", source)
	d.use(c, keyPair{c.AccessKey, c.SecretKey})
	d.follow("Move in")
	for _, key := range []string{"saved again", "deleted"} {
		must(t, c.user("s1").put("designs", key, content(1, 300_000)))
	}
	parts, err := c.user("s1").sendParts("designs", "in parts", content(2, minPart), content(3, 300_000))
	must(t, err)
	must(t, c.user("s1").complete(parts))
	files["in parts"] = append(content(2, minPart), content(3, 300_000)...)
	d.remote("vault", vault.Endpoints()[0], keyPair{vault.AccessKey, vault.SecretKey})
	d.setUpBackup(c)
	d.follow("Back up")
	d.chooseNewest()
	files["after the backup"] = []byte("a small file is in its record")
	must(t, c.user("s1").put("designs", "after the backup", files["after the backup"]))
	time.Sleep(time.Second) // for every blob to be due
	same(t, "waiting for coding", c.tries("wait --until coded"), "")

	steps := c.loseTwoZones(d)
	d.run(steps[1:3])
	// Users do not wait for the restore.
	files["saved again"], files["deleted"] = []byte("newer than the backup"), nil
	for _, key := range []string{"saved again", "deleted"} {
		wantCode(t, key, "DataLost", c.user("s1").expect("designs", key, content(1, 300_000)))
	}
	must(t, c.user("s1").put("designs", "saved again", files["saved again"]))
	must(t, c.user("s1").delete("designs", "deleted"))
	// The quota has no room for the parts of a file beside the lost one.
	ask[api.Quota](c, "quota", "designs", "--bytes", "1MiB")
	d.run(steps[3:])
	c.awaitComplete()
	if restored, err := os.ReadFile(filepath.Join(d.dir, "lost.json")); !bytes.Contains(restored, []byte(`"films/final cut.mov"`)) {
		t.Errorf("the coded film should have come from the backup, but these did: %q, %v", restored, err)
	}
	c.user("s4").expectAll(t, "designs", files)
}

// The restore writes a new version. It removes none, since the lost disks may yet turn up with the old one's bytes.
func TestAWaitEndsOnceAVersionedBucketsLostFilesAreRestored(t *testing.T) {
	share(t)
	c := startCluster(t, local.Options{Servers: 6, Settings: []string{"code=auto", "code-after=1s"}})
	vault, d, body := startCluster(t, local.Options{Servers: 3}), newDesk(t), content(1, 300_000)
	d.use(c, keyPair{c.AccessKey, c.SecretKey})
	u := c.user("s1")
	must(t, errors.Join(u.createBucket("designs"), u.enableVersioning("designs"), u.put("designs", "film", body)))
	d.remote("vault", vault.Endpoints()[0], keyPair{vault.AccessKey, vault.SecretKey})
	d.setUpBackup(c)
	d.follow("Back up")
	d.chooseNewest()
	time.Sleep(time.Second) // for every blob to be due
	same(t, "waiting for coding", c.tries("wait --until coded"), "")

	steps := c.loseTwoZones(d)
	d.run(steps[1 : len(steps)-1])
	must(t, u.expect("designs", "film", body))
	d.run([]string{"baton audit --json > lost.json; test -s lost.json"})
	text, err := os.ReadFile(filepath.Join(d.dir, "lost.json"))
	var audit api.Audited
	must(t, errors.Join(err, json.Unmarshal(text, &audit)))
	var broken error
	for _, file := range audit.Lost {
		c.eventually(func() error {
			if broken = c.status().HoldUp(api.Complete); broken == nil || !strings.Contains(broken.Error(), "by its id") {
				return fmt.Errorf("a wait does not say what to do with the lost version: %v", broken) //nolint:errorlint // it may be nil
			}
			return nil
		})
		must(t, u.removeVersion(file.Bucket, file.Key, file.Version))
	}
	c.awaitComplete()
	must(t, u.expect("designs", "film", body))
	known.Bug(t, broken)
}

// loseTwoZones goes as far as the new servers. It returns all the procedure's commands, of which it has run the first.
func (c *cluster) loseTwoZones(d *desk) []string {
	lost := []string{"s2", "s3", "s5", "s6"}
	c.kill(append(lost, "c2", "c3")...)
	c.wipe("c2")
	c.wipe("c3")
	c.restart("c2", "c3")
	d.env = append(d.env, "LOST="+strings.Join(lost, " "))
	steps := d.commandsUnder("Two zones are lost")
	d.run(steps[:1])
	for range 3 {
		_, err := c.AddServer(c.t.Context())
		must(c.t, err)
	}
	return steps
}
