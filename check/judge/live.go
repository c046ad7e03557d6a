package judge

import (
	"slices"

	"lifeboat/check/record"
)

// The two time limits of promise 12, in milliseconds.
const (
	shownWithin = 2_000  // a colleague's record is on the screen after this long
	heardFor    = 25_000 // a phone may count as heard for this long after it has gone
)

var (
	shownPromptly  = Claim{12, "when nothing else is wrong, an app shows a colleague's record within 2 s"}
	shownOnce      = Claim{12, "an app shows a record once, and on its own patient's chart"}
	dueIsInformed  = Claim{12, "an app that calls a dose plainly due shows every record of that chart that is over 25 s old"}
	absenceDoubted = Claim{12, "no dose is plainly due once a phone of the ward has been gone for 25 s"}
)

// asked is when an app was asked for a screen. What it showed is no older than that.
func asked(screen record.Record) int64 { return screen.At - screen.Screen.Took }

// judgeShown demands of a screen each record of its chart that became local between two times, and counts them.
func judgeShown(h *history, v *Verdict, claim Claim, r record.Record, from, to int64) (demanded int) {
	for _, w := range h.byEntity[r.Screen.Entity] {
		if at := w.reached(record.Local); at > from && at < to {
			v.hold(claim, slices.Contains(r.Screen.IDs, w.id()), "%s lacks %v at %d", r.Who, w, asked(r))
			demanded++
		}
	}
	return demanded
}

func judgeShownPromptly(h *history, v *Verdict, calm record.Record) {
	demanded := 0
	for _, r := range h.screens {
		if asked(r) <= calm.At {
			demanded += judgeShown(h, v, shownPromptly, r, calm.At-calm.Calm.Length, asked(r)-shownWithin)
		}
	}
	v.hold(shownPromptly, demanded > 0, "%s: nothing was both written and looked for", calm.Calm.What)
}

func judgeScreens(h *history, v *Verdict) {
	for _, r := range h.screens {
		shown := map[string]bool{}
		for _, id := range r.Screen.IDs {
			w := h.byID[id] // nil if its app was killed before it answered
			v.hold(shownOnce, !shown[id] && (w == nil || slices.Contains(w.Entities, r.Screen.Entity)), "%s on %s", id, r.Who)
			shown[id] = true
		}
		if r.Screen.PlainlyDue {
			judgeShown(h, v, dueIsInformed, r, 0, asked(r)-heardFor)
		}
	}
}

func judgeAbsences(h *history, v *Verdict) {
	for _, absence := range h.absences {
		left := absence.At - absence.Absence.Length
		for _, r := range h.screens {
			if gone := asked(r) - left; gone > heardFor && r.At <= absence.At {
				v.hold(absenceDoubted, !r.Screen.PlainlyDue, "%s, %d ms after %s went", r.Who, gone, absence.Absence.Phone)
			}
		}
	}
}
