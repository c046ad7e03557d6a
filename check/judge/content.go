package judge

import (
	"slices"

	"lifeboat/check/record"
)

var (
	listedOnce  = Claim{2, "no event is listed twice"}
	noMoreThan  = Claim{2, "there are no more events with some content than writes of it"}
	oneIDAWrite = Claim{2, "a form or an API key that is sent again gets the same id"}
	oneWriteAID = Claim{2, "two writes get two ids, even with equal bodies"}
	taken       = Claim{5, "a sound write is never refused"}
	turnedAway  = Claim{5, "a malformed write is refused, and is never in a history"}
	notForged   = Claim{7, "every event was sent by a client, and is under its author's name"}
	noStrangers = Claim{7, "a stranger's write is never stamped, and is never in a history"}
)

var barred = map[record.Bar]Claim{record.Malformed: turnedAway, record.Stranger: noStrangers}

// judgeContent holds every event that anyone was shown against what was sent.
func judgeContent(h *history, v *Verdict) {
	judged := map[*record.Line]bool{} // exports share most of their lines
	for _, s := range h.from(record.Export, record.Chart, record.ServerDisk, record.Trial, record.Raid) {
		ids := make(map[string]bool, len(s.Lines))
		contents := map[string]int{}
		for _, line := range s.Lines {
			v.hold(listedOnce, !ids[line.ID], "%s", line.ID)
			ids[line.ID] = true
			contents[line.Digest]++
			if !judged[line] {
				judged[line] = true
				judgeLine(h, v, s, line)
			}
		}
		for digest, events := range contents {
			if sent := h.byDigest[digest]; len(sent) > 0 {
				v.hold(noMoreThan, events <= len(sent), "%d events for %v", events, sent)
			}
		}
	}
}

func judgeLine(h *history, v *Verdict, s view, line *record.Line) {
	senders := h.byDigest[line.Digest] // a client may have died before it heard the id
	if w := h.byID[line.ID]; w != nil {
		senders = []*write{w}
		v.hold(unaltered, line.Digest == w.Digest || s.Source == record.Chart && slices.Contains(w.Entities, s.Entity), "%v differs", w)
	} else if s.Source == record.Chart {
		return
	}
	byAuthor := func(w *write) bool { return s.credits(line.Author, line.ID, w) }
	v.hold(notForged, slices.ContainsFunc(senders, byAuthor), "%s by %s", line.ID, line.Author)
	if len(senders) > 0 && senders[0].Bar != "" {
		v.hold(barred[senders[0].Bar], false, "%v is in a history", senders[0])
	}
}

func judgeIdentity(h *history, v *Verdict) {
	for _, w := range h.writes {
		if len(w.ids) > 0 {
			v.hold(oneIDAWrite, len(w.ids) == 1, "%v is also %v", w, w.ids)
			v.hold(oneWriteAID, h.byID[w.id()] == w, "%v and %v", w, h.byID[w.id()])
		}
	}
}

func judgeAnswers(h *history, v *Verdict) {
	for _, w := range h.writes {
		switch w.Bar {
		case record.Malformed:
			v.hold(turnedAway, len(w.ids) == 0, "%v was taken", w)
		case record.Stranger:
			v.hold(noStrangers, w.reached(record.Stamped, record.Safe) == 0, "%v was stamped", w)
		default:
			v.hold(taken, w.reached(record.Refused) == 0, "%v", w)
		}
	}
}
