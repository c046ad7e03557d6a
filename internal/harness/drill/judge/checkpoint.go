package judge

import "lifeboat/internal/model/event"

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
// that has all that a checkpoint covers must match it, and one that has not must not.
func (t *trial) checkCheckpoints() {
	for _, c := range t.Checkpoints {
		lacked := c.Covers.Minus(c.Held).Len()
		switch {
		case c.Matches() && lacked > 0:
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
