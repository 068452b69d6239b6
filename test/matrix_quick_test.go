//go:build !faults

package test

const fullMatrix = false
