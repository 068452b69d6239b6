package test

import (
	"fmt"
	"net/http"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"baton.example/baton/internal/ops/backup"
)

// bucketSettings has two values of each setting. None of the rules comes due.
func bucketSettings(bucket string) map[string][2]string {
	const rule = "<LifecycleConfiguration><Rule><ID>r</ID><Status>Enabled</Status><Filter><Prefix>%s</Prefix></Filter>" +
		"<Expiration><Days>9</Days></Expiration></Rule></LifecycleConfiguration>"
	const cors = "<CORSConfiguration><CORSRule><AllowedOrigin>%s</AllowedOrigin><AllowedMethod>PUT</AllowedMethod></CORSRule></CORSConfiguration>"
	return map[string][2]string{
		"lifecycle": {fmt.Sprintf(rule, "tmp/"), fmt.Sprintf(rule, "old/")},
		"cors":      {fmt.Sprintf(cors, "https://app.test"), fmt.Sprintf(cors, "*")},
		"policy":    {policyToDownload(bucket, "public/*"), policyToDownload(bucket, "shared/*")},
	}
}

var settingNames = []string{"lifecycle", "cors", "policy"}

func (s *sequence) changeSettings(c *cluster) {
	for _, name := range settingNames {
		if choice := s.random.IntN(4); choice < 2 {
			c.changeSetting(http.MethodPut, s.bucket+"?"+name, bucketSettings(s.bucket)[name][choice])
		} else if choice == 2 {
			c.changeSetting(http.MethodDelete, s.bucket+"?"+name, "")
		}
	}
}

// settingsOf returns the text of each setting that a bucket has.
func (c *cluster) settingsOf(bucket string) map[string]string {
	all := map[string]string{}
	for _, name := range append(settingNames, "object-lock") {
		switch status, answer := send(c.signed("s1", http.MethodGet, bucket+"?"+name, nil)); status {
		case http.StatusOK:
			all[name] = answer
		case http.StatusNotFound:
		default:
			c.t.Fatalf("the %s of %s: %d, %s", name, bucket, status, answer)
		}
	}
	return all
}

// cutShort kills a command after a while, unless it has ended.
func cutShort(t *testing.T, after time.Duration, args ...string) {
	cmd := exec.CommandContext(t.Context(), binary, args...)
	must(t, cmd.Start())
	defer time.AfterFunc(after, func() { _ = cmd.Process.Kill() }).Stop()
	t.Logf("%v, if it ran for %v at most, ended with %v", args[:2], after, cmd.Wait())
}

// Buckets go on changing at whichever site serves. Each worker, backup and restore is killed once, and started again.
func TestRandomBucketsSurviveTwoSwitchesAndARestore(t *testing.T) {
	shareEarly(t)
	from, to := startSites(t, smallSite(), smallSite())
	vault := startVault(t)
	var buckets []*sequence
	moveTo := func(at *site) {
		for _, s := range buckets {
			s.moveTo(at.cluster, map[string]user{"s1": at.user("s1"), "s3": at.user("s3")})
		}
	}
	for seed := range 8 {
		buckets = append(buckets, newSequence(t, seed))
		must(t, from.user("s1").createBucket(buckets[seed].bucket))
	}
	for seed := 8; seed < 11; seed++ {
		buckets = append(buckets, newSequence(t, seed))
		buckets[seed].beginLocked(from.user("s1"))
	}
	change := func() {
		for _, s := range buckets {
			s.run(8)
			s.changeSettings(from.cluster)
		}
	}
	moveTo(from)
	for range 2 {
		change()
		first := to.startWorker(from)
		change()
		first.signal(syscall.SIGKILL)
		worker := to.startWorker(from)
		change()
		settings := map[string]map[string]string{}
		for _, s := range buckets {
			settings[s.bucket] = from.settingsOf(s.bucket)
		}
		from.handOverTo(to, worker)
		from, to = to, from
		moveTo(from)
		for _, s := range buckets {
			s.compareEverything()
			same(t, "after a switch, the settings of "+s.bucket, from.settingsOf(s.bucket), settings[s.bucket])
		}
	}

	from.backUpTo(vault)
	change()
	cutShort(t, 150*time.Millisecond, "backup", "create", vault, "--cluster", from.File)
	name, next := from.backUpTo(vault).Snapshot, from.successor()
	cutShort(t, 300*time.Millisecond, "backup", "restore", name, vault, "--cluster", next.File)
	ask[backup.Restored](next, "backup", "restore", name, vault)
	for _, s := range buckets {
		same(t, "after a restore, the versions of "+s.bucket, next.restorable(s.bucket), from.restorable(s.bucket))
		same(t, "after a restore, the settings of "+s.bucket, next.settingsOf(s.bucket), from.settingsOf(s.bucket))
	}
}
