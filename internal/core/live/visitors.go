package live

import (
	"cmp"
	"slices"
	"time"

	"lifeboat/internal/format/post"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/silence"
)

// A phone that has opened another ward's chart may give a dose on it. Its own word says so. If it has given none in this
// outage, the last server's list does.

// A Visitor is such a phone, by its own last word.
type Visitor struct {
	Phone  event.PhoneID
	Opened silence.Opened
	Ago    time.Duration // since it was heard
	word   *word
}

// visiting gives those of a phone's words that name charts. Words of different boots can come in any order, so each stands
// until another says that it came later.
func (w *words) visiting(phone event.PhoneID) (found []*word) {
	for _, one := range w.of[phone] {
		follows := func(other *word) bool { return slices.Contains(other.Earlier, uint32(one.Boot)) }
		if one.Visit.Opened != "" && !slices.ContainsFunc(w.of[phone], follows) {
			found = append(found, one)
		}
	}
	return found
}

// Visitors leaves out the phones that were put away, once their visits have lapsed. It may give a phone more than once.
func (v *View) Visitors() (all []Visitor) {
	for phone := range v.words.of {
		for _, w := range v.words.visiting(phone) {
			ago := v.clock - cmp.Or(v.heard[phone].at, w.came)
			if !w.Visit.PutAway || ago < silence.OpenedFor {
				all = append(all, Visitor{Phone: phone, Opened: w.Visit.Opened, Ago: ago, word: w})
			}
		}
	}
	slices.SortStableFunc(all, func(a, b Visitor) int { return cmp.Compare(a.Phone, b.Phone) })
	return all
}

// announceVisit has a hub pass on a change of visits without waiting to be asked, since it may itself be about to go.
func (v *View) announceVisit(phone event.PhoneID, opened silence.Opened) {
	for _, p := range v.peers {
		if f := &p.feed; v.hub && f.started && (f.showsAny(opened) || slices.Contains(f.phones, phone)) {
			f.owesHeard = true
		}
	}
}

func (f *feed) showsAny(opened silence.Opened) bool {
	return f.all || opened.HasAny(func(chart uint32) bool { return f.topics[post.Topic(chart)] })
}

// learnsVisit notes that a peer is sent a visitor's word, and reports whether that is new.
func (f *feed) learnsVisit(w *word) (isNew bool) {
	if f.toldVisits == nil {
		f.toldVisits = map[event.ID]*word{}
	}
	boot := event.ID{Phone: w.Phone, Boot: w.Boot}
	isNew, f.toldVisits[boot] = f.toldVisits[boot] != w, w
	return isNew
}

// keepVisitors has the phone store the visitors' words, since one that has left reach cannot give its word again.
func (v *View) keepVisitors() {
	var words []wire.Heard
	for _, visitor := range v.Visitors() {
		words = append(words, wire.Heard{Phone: visitor.Phone, Word: visitor.word.signed})
	}
	if len(words) > 0 || v.keepsVisitors {
		v.cfg.Phone.KeepWords(words)
	}
	v.keepsVisitors = len(words) > 0
}

// Recall takes the words that an earlier boot kept.
func (v *View) Recall(words []wire.Heard) {
	for _, kept := range words {
		v.takeWord(kept.Phone, kept.Word)
		v.keepUntil, v.keepsVisitors = v.time.Now+keepFor, true
	}
}

// ListedVisitors gives the last servers' newest lists, as far as the phones in touch have them.
func (v *View) ListedVisitors() []wire.Visitors {
	v.listed = NewestLists(v.listed, v.cfg.Phone.ListedVisitors()...)
	return v.listed
}

// NewestLists keeps the newest list of each of the last few terms, in order. It changes none of its arguments.
func NewestLists(kept []wire.Visitors, more ...wire.Visitors) []wire.Visitors {
	for _, list := range more {
		if !hasList(kept, list) {
			kept = append(slices.DeleteFunc(slices.Clone(kept), func(k wire.Visitors) bool { return k.Term == list.Term }), list)
			slices.SortFunc(kept, func(a, b wire.Visitors) int { return cmp.Compare(a.Term, b.Term) })
		}
	}
	return kept[max(len(kept)-wire.MaxVisitorLists, 0):]
}

// hasList reports whether a list, or a newer one of its term, is among some.
func hasList(all []wire.Visitors, list wire.Visitors) bool {
	return slices.ContainsFunc(all, func(k wire.Visitors) bool { return k.Term == list.Term && k.Number >= list.Number })
}

func (v *View) takeLists(from *peer, lists []wire.Visitors) {
	from.feed.hasLists = NewestLists(from.feed.hasLists, lists...)
	for _, list := range lists {
		if hasList(v.ListedVisitors(), list) {
			continue
		}
		v.listed = NewestLists(v.listed, list)
		for _, p := range v.peers {
			p.feed.owesHeard = p.feed.owesHeard || p.feed.started
		}
	}
}

// listsFor gives those that a peer is not known to have.
func (v *View) listsFor(p *peer) (lists []wire.Visitors) {
	for _, list := range v.ListedVisitors() {
		if !hasList(p.feed.hasLists, list) {
			lists = append(lists, list)
		}
	}
	p.feed.hasLists = v.listed
	return lists
}
