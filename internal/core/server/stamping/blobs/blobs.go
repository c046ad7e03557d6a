// Package blobs decides whose pictures a server asks for next.
//
// A phone sends a picture bare, in its turn among its other writes, and the server stamps it as a hole. The blob follows when
// the server asks for it, in the lowest class of the air. So no record waits for a picture, and no phone is unheard for one.
//
// Its invariants:
//  1. A want lasts only as long as its session's term. The phone keeps a picture until it is safe, and sends it bare again
//     on each connection, so nothing here need be stored.
//  2. A phone sends one blob at a time, its oldest first. Phones take turns, and only one is asked for each blob while it answers.
//  3. The blobs that are on their way are bounded by count and by bytes, so memory does not grow with those that wait.
//
// # Limits
//
// These bound promise 15 in docs/internals/promises.md.
//
//   - A picture is a write of the kinds that docs/reference/commands.md lists, of 8 KiB to 16 MiB. Any other large body is a
//     record, and a missing one is a gap.
//   - With no server, a picture is copied whole. If it is lost before that, or before it has spread, and a later write of its
//     author's was not, it is counted as a missing picture by that write's word. One of 0.8.0 is listed as a write of no known kind.
//   - A holder that may not read hands over its pictures whole, in their authors' order.
//   - While a rebuild fetches records, pictures all but stop. New ones go next, then those of patients in care, and then the
//     rest, the newest first. One that somebody opens waits only for the charts in use.
//   - An app is sent only the short fields of a picture that a program wrote straight on a patient's chart.
package blobs

import (
	"cmp"
	"slices"

	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/model/event"
)

const (
	mostAtOnce  = 16
	bytesAtOnce = 3 * event.MaxPicture
	guessedSize = event.MaxPicture / 4
	// While a phone's oldest wants must wait, so many of those are looked at, and then so many of its newest.
	lookedAt = 4
)

// A Want is a blob that a phone has, and that the server may lack.
type Want struct {
	From *clients.Session
	ID   event.ID
	Size int // set by Next, to a guess if no record of it has come on a link
	// Carried is set if the phone holds the picture for its author.
	Carried bool
	// ForReview is set if the picture has not been stamped, because an operator must first see it.
	ForReview bool
	// InRebuild is set if the phone had it when the site's rebuild began, or took it since.
	InRebuild bool
}

// Wants are those of all the connected phones. The zero value has none.
type Wants struct {
	queue  []*clients.Session // those with any, in the order of their turns
	wanted map[*clients.Session][]Want
	coming map[*clients.Session]Want
	sizes  map[event.ID]int // of those that are still to come
}

// NoteSize takes a write that has just come, and remembers the size of its blob if it is bare.
func (w *Wants) NoteSize(e *event.Event) {
	if w.sizes == nil {
		w.sizes = map[event.ID]int{}
	}
	if e.Bare() {
		w.sizes[e.ID] = e.Blob().Size
	}
}

// Add notes that a phone has a blob.
func (w *Wants) Add(want Want) {
	if w.wanted == nil {
		w.wanted, w.coming = map[*clients.Session][]Want{}, map[*clients.Session]Want{}
	}
	if !slices.Contains(w.queue, want.From) {
		w.queue = append(w.queue, want.From)
	}
	w.wanted[want.From] = append(w.wanted[want.From], want)
}

// Any reports whether some phone may have a blob to send.
func (w *Wants) Any() bool { return len(w.queue) > 0 }

// A Need says what is to become of a want.
type Need int

// The needs.
const (
	Now   Need = iota
	Later      // the blob may be about to come some other way
	Never      // it has
)

// Next chooses a blob to ask for, among the phones that pass a test. The caller must end it with Done or Cut.
func (w *Wants) Next(able func(*clients.Session) bool, need func(Want) Need) (Want, bool) {
	room := bytesAtOnce
	for _, want := range w.coming {
		if !want.From.Stalled {
			room -= want.Size
		}
	}
	for i := 0; i < len(w.queue) && len(w.coming) < mostAtOnce; i++ {
		c := w.queue[i]
		if _, busy := w.coming[c]; busy || !able(c) {
			continue
		}
		want, ok := w.first(c, need)
		want.Size = cmp.Or(w.sizes[want.ID], guessedSize)
		if ok && want.Size <= room {
			w.coming[c] = want
			w.queue = append(slices.Delete(w.queue, i, i+1), c)
			return want, true
		}
		if len(w.wanted[c]) == 0 {
			w.Reset(c)
			i--
		}
	}
	return Want{}, false
}

// first is a phone's oldest want that is needed now. It drops those before it that never will be.
func (w *Wants) first(c *clients.Session, need func(Want) Need) (Want, bool) {
	for i := 0; i < len(w.wanted[c]); {
		want := w.wanted[c][i]
		switch needed := need(want); {
		case needed == Never:
			w.wanted[c] = slices.Delete(w.wanted[c], i, i+1)
			delete(w.sizes, want.ID)
		case needed == Now && !w.isComing(want.ID):
			return want, true
		case i == lookedAt:
			i = max(i+1, len(w.wanted[c])-lookedAt)
		default:
			i++
		}
	}
	return Want{}, false
}

// isComing reports whether a phone that is answering has been asked for a blob.
func (w *Wants) isComing(id event.ID) bool {
	for _, want := range w.coming {
		if want.ID == id && !want.From.Stalled {
			return true
		}
	}
	return false
}

// Done ends a want that its phone has answered, with the blob or without.
func (w *Wants) Done(want Want) {
	w.Cut(want)
	delete(w.sizes, want.ID)
	if wanted, ok := w.wanted[want.From]; ok {
		w.wanted[want.From] = slices.DeleteFunc(wanted, func(other Want) bool { return other.ID == want.ID })
	}
}

// Cut has a blob asked for again. What has come of it need not cross twice.
func (w *Wants) Cut(want Want) { delete(w.coming, want.From) }

// Reset forgets a session's wants, at the end of its connection or of the term.
func (w *Wants) Reset(c *clients.Session) {
	w.queue = slices.DeleteFunc(w.queue, func(other *clients.Session) bool { return other == c })
	delete(w.wanted, c)
	delete(w.coming, c)
}

// InRebuild reports whether a phone that is answering has a blob which the rebuild should count as within reach.
func (w *Wants) InRebuild() bool {
	return slices.ContainsFunc(w.queue, func(c *clients.Session) bool {
		return !c.Stalled && len(w.wanted[c]) > 0 && w.wanted[c][0].InRebuild
	})
}
