//go:build awscli

package test

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/feature/s3/transfermanager"

	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/proto/api"
)

var treeScale = flag.Int("tree", 1, "how many times the short form's files TestClients gives each client")

// workplace is the environment of one client. It sets only the address, the key and the CA, and leaves every other default.
type workplace struct {
	ctx              context.Context
	c                *cluster
	endpoint, bucket string
	tree, restored   string
	home             string
}

func (w *workplace) command(name string, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(w.ctx, name, args...)
	cmd.Env = []string{
		"PATH=" + os.Getenv("PATH"), "HOME=" + w.home, "LANG=C.UTF-8", "AWS_EC2_METADATA_DISABLED=true",
		"AWS_ACCESS_KEY_ID=" + w.c.AccessKey, "AWS_SECRET_ACCESS_KEY=" + w.c.SecretKey, "AWS_REGION=us-east-1",
		"AWS_DEFAULT_REGION=us-east-1", "AWS_ENDPOINT_URL=" + w.endpoint,
		"RCLONE_S3_PROVIDER=Other", "RCLONE_S3_ENV_AUTH=true", "RCLONE_S3_ENDPOINT=" + w.endpoint,
		"RESTIC_REPOSITORY=s3:" + w.endpoint + "/" + w.bucket, "RESTIC_PASSWORD=" + w.bucket,
		"MC_HOST_baton=" + strings.Replace(w.endpoint, "://", "://"+w.c.AccessKey+":"+w.c.SecretKey+"@", 1),
	}
	if ca := w.c.CAFile; ca != "" {
		variable := map[string]string{
			"aws": "AWS_CA_BUNDLE", "python3": "AWS_CA_BUNDLE", "node": "NODE_EXTRA_CA_CERTS", "rclone": "RCLONE_CA_CERT", "restic": "RESTIC_CACERT",
			"mc": "SSL_CERT_FILE", "s3cmd": "SSL_CERT_FILE", "s5cmd": "SSL_CERT_FILE",
		}
		cmd.Env = append(cmd.Env, variable[filepath.Base(name)]+"="+ca)
	}
	return cmd
}

// run runs a program to its end.
func (w *workplace) run(name string, args ...string) error {
	if out, err := w.command(name, args...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s %v: %w\n%s", name, args, err, out[max(0, len(out)-2000):])
	}
	return nil
}

func (w *workplace) runAll(commands ...[]string) error {
	for _, command := range commands {
		if err := w.run(command[0], command[1:]...); err != nil {
			return err
		}
	}
	return nil
}

func (w *workplace) script(interpreter, file string) error {
	step := func(action, dir string) []string {
		return []string{interpreter, filepath.Join("clients", file), action, w.bucket, dir}
	}
	return w.runAll(step("up", w.tree), step("copy", w.tree), step("down", w.restored))
}

func (w *workplace) goSDK() error {
	options := []func(*config.LoadOptions) error{
		config.WithRegion("us-east-1"), config.WithBaseEndpoint(w.endpoint),
		config.WithCredentialsProvider(credentials.NewStaticCredentialsProvider(w.c.AccessKey, w.c.SecretKey, "")),
		config.WithSharedConfigFiles([]string{}), config.WithSharedCredentialsFiles([]string{}),
	}
	if w.c.CAFile != "" {
		authority, err := os.ReadFile(w.c.CAFile)
		if err != nil {
			return err
		}
		options = append(options, config.WithCustomCABundle(bytes.NewReader(authority)))
	}
	cfg, err := config.LoadDefaultConfig(w.ctx, options...)
	if err != nil {
		return err
	}
	manager := transfermanager.NewFromConfig(cfg)
	if _, err := manager.UploadDirectory(w.ctx, &transfermanager.UploadDirectoryInput{Bucket: &w.bucket, Source: &w.tree, Recursive: aws.Bool(true)}); err != nil {
		return err
	}
	_, err = manager.DownloadDirectory(w.ctx, &transfermanager.DownloadDirectoryInput{Bucket: &w.bucket, Destination: &w.restored})
	return err
}

// jobs are the clients' work, by their buckets' names. Each takes the tree into the store and brings it back.
func jobs() map[string]func(*workplace) error {
	return map[string]func(*workplace) error{
		"aws-cli": func(w *workplace) error {
			at := "s3://" + w.bucket
			return w.runAll(
				[]string{"aws", "s3", "sync", w.tree, at + "/tree"},
				[]string{"aws", "s3", "mv", "--recursive", at + "/tree", at + "/moved"},
				[]string{"aws", "s3", "sync", at + "/moved", w.restored},
			)
		},
		"boto3":      func(w *workplace) error { return w.script("python3", "tree.py") },
		"javascript": func(w *workplace) error { return w.script("node", "tree.js") },
		"go-sdk":     (*workplace).goSDK,
		"rclone": func(w *workplace) error {
			at := ":s3:" + w.bucket
			return w.runAll(
				[]string{"rclone", "sync", w.tree, at + "/tree"},
				[]string{"rclone", "move", at + "/tree", at + "/moved"},
				[]string{"rclone", "check", w.tree, at + "/moved"},
				[]string{"rclone", "sync", at + "/moved", w.restored},
			)
		},
		"restic": func(w *workplace) error {
			return w.runAll(
				[]string{"restic", "init"},
				[]string{"restic", "backup", w.tree},
				[]string{"restic", "check", "--read-data"},
				[]string{"restic", "restore", "latest:" + w.tree, "--target", w.restored},
			)
		},
	}
}

// writeTree writes files of all sizes. The large one is past every client's threshold for parts but rclone's
// 200 MiB, which takes -tree 10.
func writeTree(t *testing.T) (root string, files map[string][]byte) {
	root, files = t.TempDir(), map[string][]byte{"films/final cut.mov": content(1, *treeScale*21<<20+1)}
	for i := range 30 * *treeScale {
		name := fmt.Sprintf("team %d/%s-%d", i%4, []string{"logo+ü.fig", "a&b=c%20.png", "<説明>;.txt"}[i%3], i)
		files[name] = content(2+i, []int{0, 1, 4096, 16<<10 + 1, 100_000}[i%5])
	}
	for name, body := range files {
		path := filepath.Join(root, name)
		must(t, errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, body, 0o600)))
	}
	return root, files
}

func sameTree(root string, want map[string][]byte) error {
	found := 0
	err := fs.WalkDir(os.DirFS(root), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		found++
		if got, err := os.ReadFile(filepath.Join(root, name)); err != nil || want[name] == nil || !bytes.Equal(got, want[name]) {
			return errors.Join(err, fmt.Errorf("%q came back different, with %d bytes", name, len(got)))
		}
		return nil
	})
	if err == nil && found != len(want) {
		err = fmt.Errorf("%d of %d files came back", found, len(want))
	}
	return err
}

// Six clients work at once while their buckets keep moving. The server that they all talk to, which also owns some
// of the buckets, is killed in the middle of their uploads and stays down.
func TestClients(t *testing.T) {
	t.Parallel()
	for name, secure := range map[string]bool{"http": false, "https": true} {
		t.Run(name, func(t *testing.T) { testClients(t, secure) })
	}
}

func testClients(t *testing.T, secure bool) {
	share(t)
	c := startCluster(t, local.Options{Servers: 7, Skew: forgetful().Skew, Settings: forgetful().Settings, TLS: secure})
	tree, files := writeTree(t)
	var buckets []string
	for bucket := range jobs() {
		must(t, c.user("s1").createBucket(bucket))
		buckets = append(buckets, bucket)
	}
	slices.Sort(buckets)
	victim, killed := c.owners(buckets[0])[0], make(chan struct{})
	release := sync.OnceFunc(func() { close(killed) })
	var held, working sync.WaitGroup
	defer working.Wait()
	defer release()
	for bucket, job := range jobs() {
		held.Add(1)
		b := c.startBalancer(victim, held.Done, killed)
		w := &workplace{ctx: t.Context(), c: c, endpoint: b.endpoint, bucket: bucket, tree: tree, restored: t.TempDir(), home: t.TempDir()}
		working.Go(func() {
			defer b.held()
			err := job(w)
			if err == nil {
				err = sameTree(w.restored, files)
			}
			c.logf("%s has finished", bucket)
			if err != nil {
				t.Errorf("%s: %v", bucket, err)
			}
		})
	}
	held.Wait()
	// The clients go on at a boundary that replaces every owner, with their first parts on the old ones.
	var last *api.Moved
	for _, bucket := range buckets {
		last = c.move(api.Move{Bucket: bucket, Replace: 3, In: 2 * time.Second})
	}
	defer c.keepMoving(buckets)()
	time.Sleep(time.Until(last.Start))
	c.kill(victim)
	release()
	working.Wait()
}
