//go:build race

package main

import "baton.example/baton/internal/sys/buffer"

// newBuffers returns a pool that stops the program at any mistake of ownership, since a race build is for tests.
func newBuffers(int64) *buffer.Pool { return buffer.NewWatched(func(leak error) { panic(leak) }) }
