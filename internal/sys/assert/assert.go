// Package assert stops the program when an invariant is broken. It is for Baton's own mistakes, never for bad input.
package assert

import "fmt"

// That panics unless cond holds. The message says what should have held, and the values that broke it.
//
// While cond holds it allocates nothing: the values are numbers, which are boxed only on the way to the panic.
func That[N ~int | ~int64 | ~uint8 | ~uint16 | ~uint32 | ~uint64](cond bool, format string, values ...N) {
	if !cond {
		boxed := make([]any, len(values))
		for i, v := range values {
			boxed[i] = v
		}
		panic("broken invariant: " + fmt.Sprintf(format, boxed...))
	}
}

// True is That for a message without values.
func True(cond bool, invariant string) {
	if !cond {
		panic("broken invariant: " + invariant)
	}
}
