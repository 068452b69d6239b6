//go:build !race

package sim

import (
	"maps"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"testing"
)

// mostAllocations bounds the objects that all servers together allocate for a call, from server/object down to the
// stores. Each bound is about 15% above the count. Packages s3 and rpc bound their own.
func mostAllocations() map[string]int64 {
	return map[string]int64{
		"PUT of 4 KiB":              230,
		"GET of 4 KiB":              60,
		"conditional PUT of 4 KiB":  300,
		"PUT of 300 KB":             680,
		"GET of 300 KB":             106,
		"conditional PUT of 300 KB": 760,
		"HEAD":                      58,
		"DELETE":                    220,
	}
}

func TestTheAllocationsOfEachCall(t *testing.T) {
	// The profile is of the whole process, and scripted tests run side by side. So this one takes a process of its own.
	if alone := "-test.run=^" + t.Name() + "$"; !slices.Contains(os.Args, alone) {
		if out, err := exec.Command(os.Args[0], alone).CombinedOutput(); err != nil {
			t.Errorf("%v\n%s", err, out)
		}
		return
	}
	defer func(rate int) { runtime.MemProfileRate = rate }(runtime.MemProfileRate)
	eachUsualCall(t, func(s *sim, from *node, name string, call func(*session) error) {
		before := productAllocations()
		runtime.MemProfileRate = 1
		s.messagesOf(t, from, call)
		runtime.MemProfileRate = 0
		byFunction, got := productAllocations(), int64(0)
		for function := range byFunction {
			byFunction[function] -= before[function]
			got += byFunction[function]
		}
		maps.DeleteFunc(byFunction, func(_ string, objects int64) bool { return objects == 0 })
		if most := mostAllocations()[name]; got > most || got < most/2 {
			t.Errorf("a %s allocates %d objects, and should take from %d to %d: %v", name, got, most/2, most, byFunction)
		}
	})
}

// productAllocations adds up the memory profile, without what the simulator and the checked pools allocate.
func productAllocations() map[string]int64 {
	objects := map[string]int64{}
	runtime.GC() // publishes the profile
	var records []runtime.MemProfileRecord
	n, whole := runtime.MemProfile(nil, true)
	for !whole {
		records = make([]runtime.MemProfileRecord, 2*n)
		n, whole = runtime.MemProfile(records, true)
	}
	for _, r := range records[:n] {
		if function, counts := allocator(r.Stack()); counts {
			objects[function] += r.AllocObjects
		}
	}
	return objects
}

// allocator returns the innermost function that is Baton's, and whether it is part of the product.
func allocator(stack []uintptr) (function string, isProduct bool) {
	for frames, more := runtime.CallersFrames(stack), true; more; {
		var frame runtime.Frame
		frame, more = frames.Next()
		if name, ours := strings.CutPrefix(frame.Function, "baton.example/baton/internal/"); ours {
			return name, !strings.HasPrefix(name, "check/") && !strings.HasPrefix(name, "sys/buffer.(*checker)") &&
				!strings.HasPrefix(name, "store/disk.")
		}
	}
	return "", false
}
