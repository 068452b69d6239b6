//go:build faults

package test

import "testing"

const fullMatrix = true

func TestStormAtSeventyPercent(t *testing.T) { weatherStorm(t, 0.7) }
