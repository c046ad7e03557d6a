// Package planner decides which missing piece of history to fetch next, and from whom. It moves no bytes.
//
// A survey lists what the server wants of each page and some ready holder can give (survey.go). The wants are in the
// order of their stages: first what few phones hold, then what opened charts and those in use need, then the rest.
// A want is met by one holder's plain copy, by slices, or by any holders' symbols (choose.go).
// One request takes a holder's symbols of many pages (batch.go).
//
// Its invariants:
//  1. A page has one plain piece on its way at most, and never symbols beside it, so no byte is fetched twice.
//     The exceptions are the end of a term (ends.go), and portions and later slices, which seldom overlap (slices.go).
//     Its large bodies are apart from that. They wait until the rest of it has come, and pictures for every page (pictures.go).
//  2. A slow phone is asked only for what no fast one has, or for a few bodies that it wrote itself.
//  3. A holder that has failed to deliver something is not asked for it again on that connection, so a rebuild ends
//     whatever a phone claims to have.
//
// It keeps to a phone that is already sending for as long as that has something urgent. Each other sender on a
// channel costs collisions, and a phone that has been silent must first be woken.
package planner

import (
	"slices"

	"lifeboat/internal/format/run"
	"lifeboat/internal/format/share"
	"lifeboat/internal/model/event"
)

// A Library tells the planner what the server has already. A level is the parts of a page that are wanted: the
// essentials, or all of it.
type Library interface {
	// Has is the positions of a page that need not be fetched at a level.
	Has(page event.Span, level run.Parts) event.Spans
	// Absorbing reports whether what was last fetched for the page is still being taken in.
	Absorbing(page event.Span) bool
	// Shortage is the bodies that a page lacks. It is nil until one of its slices has been taken in.
	Shortage(page event.Span) *run.Shortage
	// PicturesIn is those of some positions that are known to be of missing pictures.
	PicturesIn(event.Spans) event.Spans
	// PicturesWanted is the pictures that somebody has opened, and those of patients in care.
	PicturesWanted() (opened, inCare event.Spans)
	// Stamped is the time of the page's last entry, in Unix seconds, if the page is of an earlier term and that is known.
	Stamped(page event.Span) (int64, bool)
	// Awaited is the level at which a chart that someone has opened needs the page, or zero.
	Awaited(page event.Span) run.Parts
	// Recent is how long before the last stamp, in seconds, the charts in use need every body.
	Recent() int64
	// Spared is the positions whose essentials the charts in use have from a snapshot.
	Spared() event.Spans
	// Unlisted is the positions that neither an index nor a volume of the directory accounts for, if they are only a few pages.
	Unlisted() event.Spans
	// Symbols is which layer must be decoded next to give a page a level, for which positions, and how many more
	// symbols that takes. With no positions there is nothing to decode.
	Symbols(page event.Span, level run.Parts) (layer share.Layer, need event.Spans, lacking int)
	// LargeSymbols is the same for some large bodies of one page.
	LargeSymbols(of event.Spans) (need event.Spans, lacking int)
	// Lengths gives the length of each share that has come for any of some positions of one page.
	Lengths(of event.Spans, layer share.Layer) []int
	// Taken is the fewest and the most of a phone's symbols that have come, for any of some positions of one page.
	Taken(of event.Spans, layer share.Layer, phone event.PhoneID) (least, most int)
}

// Links is how the holders' links stand at this moment.
type Links interface {
	// Free reports whether a holder can be asked for more now.
	Free(*Holder) bool
	// Streaming reports whether it is awake and sending.
	Streaming(*Holder) bool
}

// A Piece is what one holder is asked for of one page.
type Piece struct {
	Holder  *Holder
	Stage   Stage
	Spans   event.Spans
	Level   run.Parts // of plain runs; zero if symbols are asked for
	Portion bool      // of a slice, only the holder's portion is asked for
	Layer   share.Layer
	Count   int // of the holder's first symbols
	fresh   int // how many of those have not come before

	want   *want
	joined bool // it was added to the request for another piece
}

// Page is the page that the piece is of.
func (p Piece) Page() event.Span { return p.Spans[0].Page() }

// Coded reports whether the piece is symbols.
func (p Piece) Coded() bool { return p.Count > 0 }

// An Outcome is how a request ended.
type Outcome int

// The outcomes.
const (
	Delivered Outcome = iota // something new came
	Useless                  // the holder had nothing new, or sent something forged
	Abandoned                // nothing of use came before the holder stopped, or another finished first
	Cut                      // the holder stalled, left or proved slow, with some of its answer sent
)

const (
	// A phone that is sending goes on to another page while that is among this many of the most urgent wants. Symbols
	// wait in memory until their block has enough, so the number is small.
	horizon = 8
	// Essentials are a fifth of the size, so it goes on for more of those.
	essentialHorizon = 32
	// It goes on this far while the next phone is being woken.
	farHorizon = 64
	// The holders of this many of the last pieces are the ones that may still be sending.
	remembered = 8
)

// A Planner is the wants, and the pieces that are on their way.
type Planner struct {
	library Library
	holders []*Holder              // those that were ready at the last survey
	wired   []*Holder              // those of them on a cable
	queue   []*want                // the most urgent first
	byPage  map[event.Span][]*want // the same wants
	coming  map[event.Span][]Piece
	// cut is the holder that was first cut off in each page. It can go on where it stopped, while another holder may have
	// the page as other bytes, and would start again.
	cut        map[event.Span]*Holder
	ends       event.Spans // the last positions of each term
	recent     []*Holder
	turn       int         // spreads requests among holders that are equally good
	shortfalls []shortfall // the worst first
	slicing    int         // how many of the pieces that are on their way are slices
	stale      bool        // since the last survey, a want has been dropped before it was met

	morePictures bool // the last survey left some out
}

// New makes a planner with nothing to do.
func New(library Library) *Planner {
	return &Planner{library: library, byPage: map[event.Span][]*want{}, coming: map[event.Span][]Piece{}, cut: map[event.Span]*Holder{}}
}

// Next is the most urgent piece that a holder is free to send. Until the roll call has settled, which is when most phones have
// reported, it leaves alone the tail and what only slow phones have, since a better holder may be about to turn up.
func (p *Planner) Next(settled bool, links Links) (Piece, bool) {
	c := chooser{Planner: p, among: p.openedPictures(), links: links, settled: settled}
	waking := false
	for _, h := range p.recent {
		if links.Streaming(h) && !h.Slow() && !slices.Contains(c.streaming, h) {
			c.streaming = append(c.streaming, h)
		}
		waking = waking || h.active > 0 && !links.Streaming(h)
	}
	if piece, ok := c.first(len(c.among), false); ok && !p.picturesLead() {
		p.start(piece)
		return piece, true
	}
	c.among = p.queue
	near := horizon
	if len(p.queue) > 0 && p.queue[0].levels[0] == essentialLevel {
		near = essentialHorizon
	}
	piece, ok := c.first(near, true)
	if !ok && waking {
		piece, ok = c.first(farHorizon, true)
	}
	if !ok {
		piece, ok = c.first(len(p.queue), false)
	}
	if ok {
		p.start(piece)
	}
	return piece, ok
}

// NextOfTail is Next for the tail, and for the other stages that come before the first list.
func (p *Planner) NextOfTail(settled bool, links Links) (Piece, bool) {
	c := chooser{Planner: p, among: p.queue, links: links, settled: settled, tailOnly: true}
	piece, ok := c.first(len(p.queue), false)
	if ok {
		p.start(piece)
	}
	return piece, ok
}

// HoldsUpLists reports whether a piece that is on its way is of a page which has since turned out to be in no volume.
func (p *Planner) HoldsUpLists(piece Piece) bool {
	return slices.ContainsFunc(p.byPage[piece.Page()], func(w *want) bool { return w.stage == Unlisted })
}

// Second is the same piece from another holder, which can send some of its bytes over another access point.
func (p *Planner) Second(piece Piece, links Links) (Piece, bool) {
	if piece.Coded() || piece.Level == run.Sliced {
		return Piece{}, false
	}
	for i := range p.holders {
		h := p.holders[(i+p.turn*stride)%len(p.holders)]
		if h.active > 0 || h.Slow() || h.Wired != piece.Holder.Wired {
			continue
		}
		if h.offer(piece.Spans, piece.Level).Len() == piece.Spans.Len() && links.Free(h) {
			piece.Holder = h
			p.start(piece)
			return piece, true
		}
	}
	return Piece{}, false
}

func (p *Planner) start(piece Piece) {
	p.coming[piece.Page()] = append(p.coming[piece.Page()], piece)
	p.recent = append(p.recent[max(0, len(p.recent)+1-remembered):], piece.Holder)
	piece.Holder.active++
	if piece.Level == run.Sliced {
		p.slicing++
	}
	p.turn++
}

// Done ends the request for a piece.
func (p *Planner) Done(piece Piece, outcome Outcome) {
	page := piece.Page()
	i := slices.IndexFunc(p.coming[page], func(other Piece) bool {
		return other.Holder == piece.Holder && other.Layer == piece.Layer && slices.Equal(other.Spans, piece.Spans)
	})
	p.coming[page] = slices.Delete(p.coming[page], i, i+1)
	if len(p.coming[page]) == 0 {
		delete(p.coming, page)
	}
	if piece.Level == run.Sliced {
		p.slicing--
	}
	if outcome == Cut && p.cut[page] == nil {
		p.cut[page] = piece.Holder
	} else if outcome == Delivered {
		delete(p.cut, page)
	}
	piece.Holder.finished(piece, outcome)
	p.Review(page)
}

// Review drops those of a page's wants for which no ready holder has anything more.
func (p *Planner) Review(page event.Span) {
	p.byPage[page] = slices.DeleteFunc(p.byPage[page], func(w *want) bool {
		if !p.spent(w) {
			return false
		}
		if w.stage != Spare && len(w.within(p.need(page, w.levels[0]))) > 0 {
			p.stale = true
		}
		i := slices.Index(p.queue, w)
		p.queue = slices.Delete(p.queue, i, i+1)
		return true
	})
}

func (p *Planner) enqueue(w *want) {
	p.queue = append(p.queue, w)
	p.byPage[w.page] = append(p.byPage[w.page], w)
}

// Stale reports whether a want has run out before it was met. Each goes by one form, plain or coded, so only a survey
// can tell whether the rest is to be had in the other. It is true too when there are more pictures to queue.
func (p *Planner) Stale() bool { return p.stale || p.picturesRunLow() }

// Stage is that of the most urgent want. With none, it is Spare.
func (p *Planner) Stage() Stage {
	if len(p.queue) == 0 {
		return Spare
	}
	return p.queue[0].stage
}

// Busy reports whether any records are being fetched, or could be. Pictures do not count, nor symbols that are too few to decode.
func (p *Planner) Busy() bool { return p.Stage() < Pictures }

// Idle reports whether there is nothing at all to fetch.
func (p *Planner) Idle() bool { return len(p.queue) == 0 }
