package judge

import (
	"slices"

	"lifeboat/internal/model/event"
)

// A CheckpointClaim is what a server said of the checkpoint from before it started, and what it held just then.
type CheckpointClaim struct {
	Covers  event.Spans
	Events  int
	Verdict string
	State   string
	Held    event.Spans
}

// Matches is the server's word.
func (c CheckpointClaim) Matches() bool { return c.Verdict == "matches" }

// checkCheckpoints is the promise that a rebuilt server proves itself the same. A drill forges nothing, so a server
// that has all that a checkpoint covers must match it, and one that has not must not. No checkpoint needs a picture's body.
func (t *trial) checkCheckpoints() {
	for _, c := range t.Checkpoints {
		absent := c.Covers.Minus(c.Held)
		lacked := absent.Len()
		switch {
		case c.Matches() && lacked > t.picturesIn(absent):
			t.fault(&t.FalseClaims, "a server said that it matched its checkpoint while it lacked %d of its entries", lacked)
		case c.Verdict == "differs", !c.Matches() && lacked == 0 && c.State != rebuilding:
			t.fault(&t.FalseClaims, "a server with all that its checkpoint covers gave the verdict %q", c.Verdict)
		}
		if least, most := t.eventsIn(c.Covers); c.Events < least || c.Events > most {
			t.fault(&t.FalseClaims, "a checkpoint counts %d events, where the phones wrote %d to %d", c.Events, least, most)
		}
	}
}

// eventsIn bounds how many different writes some positions have. A position that no phone was told of may be a second stamp.
func (t *trial) eventsIn(set event.Spans) (least, most int) {
	met := make([]bool, len(t.Writes))
	untold := set.Len()
	for _, n := range t.Stamps.within(set) {
		untold--
		if !met[n] {
			met[n] = true
			least++
		}
	}
	return least, least + untold
}

// Absences is what a server lists of the positions that no index names.
type Absences struct {
	Unnamed   []event.Span
	Uncounted int                  // how many of them it counts against no chart
	ByChart   map[event.Entity]int // the rest
}

// checkAbsences is the promise that a server says by patient what it lacks. Where it has counted every position, and
// the phones were told of each, every chart's count must be the record's own. Otherwise it must be within those bounds.
func (t *trial) checkAbsences() {
	unnamed := event.SpansOf(slices.Clone(t.Absences.Unnamed)...)
	truth := map[int32]int{}
	untold := unnamed.Len()
	for _, n := range t.Stamps.within(unnamed) {
		untold--
		for _, entity := range t.entitiesOf(n) {
			truth[entity]++
		}
	}
	t.MissingUncounted = t.Absences.Uncounted
	for entity, said := range t.Absences.ByChart {
		if number := t.Entities[entity]; said > truth[number]+untold {
			t.fault(&t.FalseClaims, "%v is said to lack %d entries of absent pages, and lacks %d", entity, said, truth[number])
		}
	}
	for entity, number := range t.Entities {
		if said := t.Absences.ByChart[entity]; said < truth[number]-t.Absences.Uncounted {
			t.fault(&t.FalseClaims, "%v is said to lack only %d entries of absent pages, and lacks %d", entity, said, truth[number])
		}
	}
}
