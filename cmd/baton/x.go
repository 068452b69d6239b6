package main

import (
	"baton.example/baton/internal/sys/memory"
	"fmt"
	"os"
	"strconv"
	"strings"
	"syscall"
	"time"
	"unsafe"
)

var xSink *[64]byte

func experiment(p *memory.Plan) {
	if n, err := strconv.Atoi(os.Getenv("X_FLOOR")); err == nil {
		p.HeapFloor = int64(n) << 20
	}
	if n, err := strconv.Atoi(os.Getenv("X_IDLE")); err == nil {
		p.IdleBuffers = int64(n) << 20
	}
	if os.Getenv("X_HUGE") == "" {
		return
	}
	xSink = new([64]byte)
	at := uintptr(unsafe.Pointer(xSink))
	go func() {
		done := map[uintptr]bool{}
		var vec [512]byte
		for range time.Tick(time.Second) {
			maps, _ := os.ReadFile("/proc/self/maps")
			for l := range strings.Lines(string(maps)) {
				var a, b uintptr
				fmt.Sscanf(l, "%x-%x", &a, &b)
				if a > at || at >= b {
					continue
				}
				for a = (a + 2<<20 - 1) &^ (2<<20 - 1); a+2<<20 <= b; a += 2 << 20 {
					if done[a] {
						continue
					}
					syscall.RawSyscall(syscall.SYS_MINCORE, a, 2<<20, uintptr(unsafe.Pointer(&vec)))
					n := 0
					for _, v := range vec {
						n += int(v & 1)
					}
					if n > 128 {
						syscall.Syscall(syscall.SYS_MADVISE, a, 2<<20, 25)
						done[a] = true
					}
				}
			}
		}
	}()
}
