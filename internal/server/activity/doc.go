// Package activity keeps what operators ask of a server when calls are slow. Nothing here steers a request.
//
// A process cannot time the moments in which it does not run, so each server's Meter probes three others.
// api.JudgePaces names the slow servers from all the Meters' timings.
package activity
