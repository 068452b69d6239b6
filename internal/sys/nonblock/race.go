//go:build race

package nonblock

// raceDetector keeps the usual system calls, through which the detector learns that a socket's read follows its write.
const raceDetector = true
