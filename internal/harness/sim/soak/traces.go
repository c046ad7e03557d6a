package main

import (
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"

	"lifeboat/internal/harness/sim"
)

// printTraces prints one line for each seed, in order. The hash covers the bytes of every message and the time of
// its delivery, so two builds that print the same lines behaved alike.
func printTraces(first, count uint64) {
	lines := make([]string, count)
	var next atomic.Uint64
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for n := next.Add(1) - 1; n < count; n = next.Add(1) - 1 {
				lines[n] = trace(first + n)
			}
		})
	}
	workers.Wait()
	for _, line := range lines {
		fmt.Println(line)
	}
}

func trace(seed uint64) string {
	w, err := sim.Play(sim.Draw(seed), nil)
	var digest uint64
	if w != nil {
		digest = w.Digest()
	}
	verdict := "passed"
	if err != nil {
		verdict = "failed"
	}
	return fmt.Sprintf("seed %d %016x %s", seed, digest, verdict)
}
