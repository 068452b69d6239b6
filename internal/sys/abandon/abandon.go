// Package abandon stops waiting for calls that take no context. It is for commands that are about to exit.
package abandon

import "context"

// OnCancel returns the result of work, or the cause of ctx if that ends first. In that case work keeps running.
func OnCancel[T any](ctx context.Context, work func() (T, error)) (T, error) {
	var value, none T
	done := make(chan error, 1)
	go func() {
		var err error
		value, err = work()
		done <- err
	}()
	select {
	case <-ctx.Done():
		return none, context.Cause(ctx)
	case err := <-done:
		return value, err
	}
}
