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
		if r.Calm.Returning {
			judgeReturn(h, v, r)
			continue
		}
		if r.Calm.NoServer {
			judgeShownPromptly(h, v, r)
			continue
		}
		waits := h.waitsFor(r.At-r.Calm.Length, r.At-prompt, record.Safe)
		p99 := p99Of(waits)
		v.Counts["ms from write to safe at p99: "+r.Calm.What] = p99
		v.hold(safePromptly, p99 < prompt, "%s: %d ms, of %d writes", r.Calm.What, p99, len(waits))
	}
}

// p99Of is of sorted waits. With none it is endless, so that a spell in which nothing was timed cannot pass.
func p99Of(waits []int) int {
	if len(waits) == 0 {
		return math.MaxInt
	}
	return waits[len(waits)*99/100]
}

// waitsFor gives, sorted, how long each sound write that a phone was sent between two times took to reach one of some states.
// An app answers only that a write is local, so its writes cannot be timed.
func (h *history) waitsFor(from, to int64, states ...string) (waits []int) {
	isApp := map[string]bool{}
	for _, r := range h.screens {
		isApp[r.Who] = true
	}
	for _, w := range h.writes {
		if w.Author == "" || isApp[w.who] || w.Bar != "" || w.sentAt < from || w.sentAt > to {
			continue
		}
		wait := math.MaxInt
		if at := w.reached(states...); at != 0 {
			wait = int(at - w.sentAt)
		}
		waits = append(waits, wait)
	}
	slices.Sort(waits)
	return waits
}
