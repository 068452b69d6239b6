// Package activity keeps what operators ask of a server when calls are slow. Nothing here steers a request.
//
// A process cannot time the moments in which it does not run, so each server's Meter probes three others.
// api.JudgePaces names the slow servers from all the Meters' timings.
//
// The Recorder always keeps the slowest calls and refusals of the last five minutes. It counts buckets and keys only
// while an operator has a tap open, so that costs nothing the rest of the time.
package activity
