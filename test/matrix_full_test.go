//go:build faults

package test

import "testing"

const fullMatrix = true

func TestStormAtSeventyPercent(t *testing.T) { runStorm(t, 0.7) }
