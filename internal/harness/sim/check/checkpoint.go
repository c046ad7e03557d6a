package check

import (
	"crypto/sha256"
	"maps"

	"lifeboat/internal/model/event"
)

// Bears checks a checkpoint against what was really stamped: its count, its fingerprint, and that three phones have
// had each of its entries, or symbols of it. Large bodies are apart from that.
func (r *Record) Bears(covers event.Spans, events int, fingerprint event.Hash) error {
	var head [sha256.Size]byte
	writes := map[*write]bool{}
	for _, page := range covers.Pages() {
		text := []byte{'G'}
		for _, span := range covers.Within(page) {
			for at := span.First(); at.Seq <= span.To; at.Seq++ {
				w := r.stamps[at]
				if w == nil {
					return finding(ErrHidden, "a checkpoint covers %s, which no disk has had", at)
				}
				if !r.hasBeenOnThree(w) && len(r.blocks[page]) == 0 && len(w.Body) < largeBody && !w.isPicture() {
					return finding(ErrHidden, "a checkpoint covers %s, which has never been safe", w)
				}
				writes[w] = true
				entry := event.NewReader(r.heads[at]).Entry()
				if !w.isPicture() { // whose hash is in its fields
					entry.Body = w.Body
				}
				text = entry.Append(text)
			}
		}
		sum := sha256.Sum256(text)
		head = sha256.Sum256(append(append([]byte{'C'}, head[:]...), sum[:]...))
	}
	if len(writes) != events || head != fingerprint {
		return finding(ErrHidden, "a checkpoint of %v says %d events and %.8s; they are %d and %.4x", covers, events, fingerprint, len(writes), head)
	}
	return nil
}

// Counts checks how many of some positions a server says are each entity's.
func (r *Record) Counts(set event.Spans, said map[event.Entity]int) error {
	truth := map[event.Entity]int{}
	for _, span := range set {
		for at := span.First(); at.Seq <= span.To; at.Seq++ {
			if w := r.stamps[at]; w != nil {
				for _, entity := range w.Entities {
					truth[entity]++
				}
			}
		}
	}
	if !maps.Equal(truth, said) {
		return finding(ErrHidden, "%v are said to be %v, and are %v", set, said, truth)
	}
	return nil
}

func (r *Record) hasBeenOnThree(w *write) bool {
	enrolments := map[event.PhoneID]bool{}
	for _, d := range r.disks {
		if d.Enrolment != 0 && (d.shown[w] || d == w.author) {
			enrolments[d.Enrolment] = true
		}
	}
	return len(enrolments) >= event.SafeCopies
}
