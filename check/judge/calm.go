package judge

import (
	"math"
	"slices"

	"lifeboat/check/record"
)

// prompt is how long, in milliseconds, a phone's write may take to be safe when nothing is wrong.
const prompt = 1000

var safePromptly = Claim{5, "when nothing is wrong, 99 of 100 writes are safe within a second"}

func judgeCalms(h *history, v *Verdict) {
	for _, r := range h.calms {
		if r.Calm.Stall > 0 {
			v.Counts["ms of the machine's own longest stall: "+r.Calm.What] = int(r.Calm.Stall)
		}
		if r.Calm.NoServer {
			judgeShownPromptly(h, v, r)
			continue
		}
		waits := h.waitsForSafe(r.At-r.Calm.Length, r.At-prompt)
		p99 := math.MaxInt
		if len(waits) > 0 {
			p99 = waits[len(waits)*99/100]
		}
		v.Counts["ms from write to safe at p99: "+r.Calm.What] = p99
		v.hold(safePromptly, p99 < prompt, "%s: %d ms, of %d writes", r.Calm.What, p99, len(waits))
	}
}

// waitsForSafe gives, sorted, how long each sound write that a phone was sent between two times took to be safe.
func (h *history) waitsForSafe(from, to int64) (waits []int) {
	for _, w := range h.writes {
		if w.Author == "" || w.Bar != "" || w.sentAt < from || w.sentAt > to {
			continue
		}
		wait := math.MaxInt
		if at := w.reached(record.Safe); at != 0 {
			wait = int(at - w.sentAt)
		}
		waits = append(waits, wait)
	}
	slices.Sort(waits)
	return waits
}
