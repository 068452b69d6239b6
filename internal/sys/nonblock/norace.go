//go:build !race

package nonblock

const raceDetector = false
