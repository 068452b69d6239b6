package storm

import (
	"context"
	"fmt"
	"time"

	"baton.example/baton/internal/check/bench"
	"baton.example/baton/internal/ops/admin"
	"baton.example/baton/internal/proto/api"
)

const (
	longestCodeAfter = 5 * time.Minute
	codingTimeout    = 30 * time.Minute
)

// AwaitCoding returns once all that a cluster holds now has come of age, and is coded.
func AwaitCoding(ctx context.Context, operator *admin.Client, say func(string)) error {
	status, err := operator.Status()
	if err != nil {
		return err
	}
	age, err := time.ParseDuration(status.Settings["code-after"])
	if err != nil || age > longestCodeAfter {
		return fmt.Errorf("code-after is %s, and must be at most %v for a wait for coding: give --set code-after=5s",
			status.Settings["code-after"], longestCodeAfter)
	}
	say("Waiting until the files are coded.")
	began := time.Now()
	bench.Sleep(ctx, age)
	if status, err = operator.Wait(ctx, api.Coded, codingTimeout, nil); err != nil {
		return fmt.Errorf("waiting for coding: %w", err)
	}
	say(fmt.Sprintf("After %.0f s, %d of %d MB are coded, as %s.",
		time.Since(began).Seconds(), status.Storage.CodedBytes/1e6, status.Storage.FileBytes/1e6, status.Storage.Code))
	return nil
}
