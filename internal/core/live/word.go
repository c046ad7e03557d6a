package live

import (
	"maps"
	"slices"
	"time"

	"lifeboat/internal/format/post"
	"lifeboat/internal/model/event"
)

// A hub may be faulty or stolen. So each author signs a word that lists its newest posts. Without one, a hub is not believed
// about that phone, and a topic is not covered while a post that one lists has not come.

const (
	// An author signs a word that has not changed only this often, since every reader is sent each signature.
	signEvery = 30 * time.Second
	// It looks for records of care among so many of its newest writes.
	listedAmong = 256
	// For the topics of a call, it looks through as many as it writes in days.
	searchedAmong = 8192
	// So many of a phone's boots are remembered, so that an old word cannot pass for a new one.
	bootsKept = 8
)

// A word is a post.Word that has been checked.
type word struct {
	post.Word
	signed post.SignedWord
	came   time.Duration // by View.clock; it was signed no later
}

// words is what the phones have said for themselves.
type words struct {
	of     map[event.PhoneID][]*word        // the last of each boot, in the order that they came
	owed   map[post.Topic]map[event.ID]bool // the posts that were listed, and have not come
	signed uint32                           // how many this phone has signed
	topics map[event.ID][]post.Topic        // under which its newest writes are listed
}

// latest is nil if the phone has given no word.
func (w *words) latest(phone event.PhoneID) *word {
	if all := w.of[phone]; len(all) > 0 {
		return all[len(all)-1]
	}
	return nil
}

// signWord brings the phone's own word up to date.
func (v *View) signWord() {
	saved, unposted := v.cfg.Phone.LastSaved()
	calls, asked := v.callsToAnswer()
	next := post.Word{Phone: v.cfg.Self, Boot: v.cfg.Boot, Calls: calls, Unposted: unposted, Listed: v.listOwn(saved, asked)}
	next.Visit = v.cfg.Phone.Visit()
	last := v.words.latest(v.cfg.Self)
	if last != nil && v.clock-last.came < signEvery && last.Unposted == unposted && slices.Equal(last.Listed, next.Listed) &&
		last.Visit == next.Visit && (len(next.Calls) == 0 || slices.Equal(last.Calls, next.Calls)) {
		return
	}
	v.words.signed++
	next.Number, next.Earlier = v.words.signed, v.cfg.Phone.EarlierBoots()
	v.words.of[v.cfg.Self] = []*word{{Word: next, signed: next.Sign(v.cfg.Site, v.cfg.Secret), came: v.clock}}
}

// listOwn lists the phone's posts on some topics, and then its newest on those of any single chart.
func (v *View) listOwn(saved []event.Event, asked []post.Topic) []post.Listed {
	among := listedAmong
	if len(asked) > 0 {
		among = searchedAmong
	}
	var wanted, newest []post.Listed
	list := func(id event.ID, topics []post.Topic, isNew bool) {
		for _, topic := range topics {
			if l := (post.Listed{Topic: topic, Boot: id.Boot, Counter: id.Counter}); slices.Contains(asked, topic) {
				wanted = append(wanted, l)
			} else if isNew {
				newest = append(newest, l)
			}
		}
	}
	for i, id := range v.newestOwn(among) {
		list(id, v.ownTopics(id), i < listedAmong)
	}
	for _, e := range slices.Backward(saved[max(len(saved)-listedAmong, 0):]) {
		list(e.ID, v.chartTopics(&e), true)
	}
	listed := slices.Concat(wanted, newest)
	return listed[:min(len(listed), post.MaxListed)]
}

// ownTopics gives the chartTopics of a write in the outbox, or none if it is too large to post. It seldom has to read it.
func (v *View) ownTopics(id event.ID) []post.Topic {
	topics, known := v.words.topics[id]
	if known {
		return topics
	}
	e, readable := v.cfg.Phone.OwnWrite(id)
	if !readable {
		return nil
	}
	if len(e.Body) < post.MaxBytes {
		topics = v.chartTopics(&e)
	}
	if v.words.topics == nil || len(v.words.topics) >= 2*searchedAmong {
		v.words.topics = map[event.ID][]post.Topic{}
	}
	v.words.topics[id] = topics
	return topics
}

// newestOwn names the end of the outbox, the newest first. Boots have no order, except that this one is the last.
func (v *View) newestOwn(most int) (ids []event.ID) {
	outbox, _ := v.cfg.Phone.Outbox()
	for _, thisBoot := range []bool{true, false} {
		for _, r := range slices.Backward(outbox) {
			for counter := r.To; counter >= r.From && len(ids) < most && thisBoot == (r.Boot == v.cfg.Boot); counter-- {
				ids = append(ids, r.At(counter))
			}
		}
	}
	return ids
}

func (v *View) chartTopics(e *event.Event) []post.Topic {
	return slices.DeleteFunc(v.Topics(e), func(topic post.Topic) bool { return topic.Class() != post.Chart })
}

// takeWord keeps a word that its phone signed, unless it is old. Any other is ignored, which leaves that phone unheard.
func (v *View) takeWord(phone event.PhoneID, signed post.SignedWord) {
	all := v.words.of[phone]
	key, trusted := v.cfg.KeyOf(phone)
	if len(signed) == 0 || !trusted || slices.ContainsFunc(all, func(w *word) bool { return slices.Equal(w.signed, signed) }) {
		return
	}
	opened, err := signed.Open(v.cfg.Site, key)
	if err != nil || opened.Phone != phone || slices.ContainsFunc(all, func(w *word) bool { return w.Boot == opened.Boot && w.Number >= opened.Number }) {
		return
	}
	before := v.words.visiting(phone)
	all = slices.DeleteFunc(all, func(w *word) bool { return w.Boot == opened.Boot })
	w := &word{Word: opened, signed: signed, came: v.clock}
	v.words.of[phone] = append(all[max(len(all)+1-bootsKept, 0):], w)
	v.noteOwed(w)
	v.passOnAnswers(w)
	if !slices.EqualFunc(before, v.words.visiting(phone), func(a, b *word) bool { return a.Boot == b.Boot && a.Visit == b.Visit }) {
		v.keepVisitors()
		v.announceVisit(phone, w.Visit.Opened)
	}
}

// noteOwed notes which of a word's posts the screens need, and lack.
func (v *View) noteOwed(w *word) {
	for _, l := range w.Listed {
		id := event.ID{Phone: w.Phone, Boot: l.Boot, Counter: l.Counter}
		if !v.screens.topics[l.Topic] || v.pool.isCut(l.Topic) || len(v.words.owed[l.Topic]) >= l.Topic.Limit() ||
			slices.ContainsFunc(v.pool.of(l.Topic), func(it *Item) bool { return it.id == id }) {
			continue
		}
		if v.words.owed[l.Topic] == nil {
			v.words.owed[l.Topic] = map[event.ID]bool{}
		}
		v.words.owed[l.Topic][id] = true
	}
}

// Excuse stops waiting for those of a topic's posts whose writes the app has had from a server. A hub may pass on a word
// from before that server came, and its author does not post a saved write again.
func (v *View) Excuse(topic post.Topic, has func(event.ID) bool) {
	maps.DeleteFunc(v.words.owed[topic], func(id event.ID, _ bool) bool { return has(id) })
}

// reviewOwed follows a change in the screens' topics.
func (v *View) reviewOwed() {
	maps.DeleteFunc(v.words.owed, func(topic post.Topic, _ map[event.ID]bool) bool { return !v.screens.topics[topic] })
	for phone := range v.words.of {
		if w := v.words.latest(phone); phone != v.cfg.Self && w.came > v.servedUntil {
			v.noteOwed(w)
		}
	}
}
