//go:build !race

package main

import "baton.example/baton/internal/sys/buffer"

func newBuffers(idleBytes int64) *buffer.Pool { return buffer.NewPool(idleBytes) }
