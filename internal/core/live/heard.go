package live

import (
	"maps"
	"slices"
	"time"

	"lifeboat/internal/format/post"
	"lifeboat/internal/format/stretch"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

// InTouchFor is how long ago a phone that is in touch may last have been heard. Its word waits for its own next Watch, for
// one between two hubs, and for the reader's.
const InTouchFor = 2*renewEvery + renewHubsEvery + 3*time.Second

// notHeard is the Age of a report that only carries a word. It is over a century, and far from overflowing a Duration.
const notHeard = 1<<32 - 1

// A hearing says that all that a phone had posted by some moment has come here.
type hearing struct {
	at       time.Duration // by View.clock
	unposted event.Position
	posted   stretch.Ranges
}

// Heard is how much of another phone's care is here, on the topics that are covered.
type Heard struct {
	// Ago is how long ago the phone last had nothing more to post.
	Ago time.Duration
	// Unposted is a position. The phone's writes up to there are safe, and only a server can give them.
	Unposted event.Position
}

// Heard reports false of a phone that the hub has not heard in this outage.
func (v *View) Heard(phone event.PhoneID) (_ Heard, ok bool) {
	h, ok := v.heard[phone]
	if w := v.words.latest(phone); w != nil && h.unposted.Before(w.Unposted) {
		h.unposted = w.Unposted
	}
	return Heard{Ago: v.clock - h.at, Unposted: h.unposted}, ok
}

// Unposted is the last position that any heard phone has saved, and does not post, or that any phone knows to be settled.
// An app whose charts do not reach it was behind when the server went, and may lack a record on any chart.
func (v *View) Unposted() event.Position {
	last := v.unposted
	if settled := v.cfg.Phone.Settled(); last.Before(settled) {
		last = settled
	}
	for phone, h := range v.heard {
		if last.Before(h.unposted) && h.unposted != never && (phone != v.cfg.Self || v.hub) {
			last = h.unposted
		}
	}
	return last
}

// heardFor is the word on the phones that a peer wants to know about. Only a hub speaks for others.
func (v *View) heardFor(p *peer) (list []wire.Heard) {
	phones, detailed := p.feed.phones, true
	switch {
	case !v.hub:
		phones = []event.PhoneID{v.cfg.Self}
	case p.feed.all:
		phones = slices.Sorted(maps.Keys(v.heard))
	default:
		phones, detailed = slices.Clone(phones), false
	}
	for _, visitor := range v.Visitors() {
		switch _, known := v.heard[visitor.Phone]; {
		case !v.hub || !p.feed.showsAny(visitor.Opened):
		case !known || visitor.word != v.words.latest(visitor.Phone):
			if p.feed.learnsVisit(visitor.word) {
				list = append(list, wire.Heard{Phone: visitor.Phone, Age: notHeard, Word: visitor.word.signed})
			}
		case !p.feed.all:
			phones = append(phones, visitor.Phone)
		}
	}
	v.signWord()
	sparing := v.congested && !slices.ContainsFunc(v.calls, func(c call) bool { return c.from == p })
	ranges := 0
	for _, phone := range phones[:min(len(phones), wire.MaxHeard)] {
		if _, known := v.heard[phone]; known {
			report := v.reportOn(phone)
			if ranges += len(report.Posted); !detailed || ranges > wire.MaxHeard {
				report.Posted = nil // at worst, the phone posts those writes again
			}
			report.Word = p.feed.unsent(phone, v.words.latest(phone), v.clock, sparing)
			list = append(list, report)
		}
	}
	return list[:min(len(list), wire.MaxHeard)]
}

// unsent gives a phone's word, the first time that it is asked to. To spare the air, it gives only enough to keep the phone heard.
func (f *feed) unsent(phone event.PhoneID, w *word, now time.Duration, sparing bool) post.SignedWord {
	if told := f.toldWords[phone]; w == nil || told == w || sparing && told != nil && now-told.came < signEvery {
		return nil
	}
	if f.toldWords == nil {
		f.toldWords = map[event.PhoneID]*word{}
	}
	f.toldWords[phone] = w
	return w.signed
}

func (v *View) reportOn(phone event.PhoneID) wire.Heard {
	h := v.heard[phone]
	age := int64((v.clock - h.at + time.Second - 1) / time.Second)
	return wire.Heard{Phone: phone, Age: age, Unposted: h.unposted, Posted: h.posted[:min(len(h.posted), wire.MaxPosted)]}
}

// takeHeard believes a peer about itself, and about others if it has answered this phone's subscription. It believes
// neither for much longer than that phone's own word has been here.
func (v *View) takeHeard(p *peer, news *wire.PostsNews) {
	sent := min(time.Duration(news.Echo)*time.Millisecond, v.clock)
	if (p == v.uplink || v.hub) && v.unposted.Before(news.Unposted) {
		v.unposted = news.Unposted
	}
	v.takeLists(p, news.Visitors)
	for _, o := range news.Outside {
		p.feed.learnsOutside(o)
		v.noteOutside(o)
	}
	for _, report := range news.Heard {
		if report.Phone == v.cfg.Self {
			continue
		}
		v.takeWord(report.Phone, report.Word)
		own := v.words.latest(report.Phone)
		believed := p.watch != nil && p.watch.answered() || p.feed.started && v.hub && report.Phone == p.Phone
		if _, trusted := v.cfg.KeyOf(report.Phone); !believed || !trusted || own == nil || report.Age == notHeard {
			continue
		}
		old, known := v.heard[report.Phone]
		at := min(sent-time.Duration(report.Age)*time.Second, own.came+signEvery)
		if known && at <= old.at {
			continue
		}
		v.heard[report.Phone] = hearing{at: at, unposted: report.Unposted, posted: report.Posted}
		if v.hub && (!known || at-old.at > InTouchFor/2) {
			v.announce(report.Phone)
		}
	}
}

// announce tells the peers who want to know that a phone is back.
func (v *View) announce(phone event.PhoneID) {
	for _, p := range v.peers {
		p.feed.owesHeard = p.feed.owesHeard || slices.Contains(p.feed.phones, phone)
	}
}

func validHeard(report wire.Heard) bool {
	return report.Age >= 0 && report.Age <= notHeard && len(report.Posted) <= wire.MaxPosted && report.Posted.Valid()
}
