package live

import (
	"slices"
	"time"

	"lifeboat/internal/core/relay/heard"
	"lifeboat/internal/format/post"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/stretch"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
)

// A hub may be faulty or stolen. So a form believes only answers that their phones have proved, for its own nonce and topics.

const (
	// A form has stopped waiting long before this.
	askingLasts = 10 * time.Second
	// An answer looks through as many of the phone's newest writes as it makes in days.
	searchedAmong = 8192
	// A row looks through fewer, since it is signed whenever the phone is put away.
	recentAmong = 256
)

// calls is the phone's part in Confirms.
type calls struct {
	own     []*asking
	relayed heard.Calls[*peer]
	answers []reply                   // its own, which wait for its posts to go first
	keys    map[event.PhoneID][]byte  // those that prove answers
	topics  map[event.ID][]post.Topic // of its newest writes
}

// An asking is one of the phone's own Confirms.
type asking struct {
	*wire.Confirm
	began    time.Duration
	question question
	through  []*peer // those that it has been sent to
	answers  []post.Answer
}

type reply struct {
	to      *peer
	message wire.Message
}

// Confirm has the hub send at once what it has for this phone, and call some others. It is called until the form is
// content, and gives how far that has got. The form's topics must be among the urgent ones.
func (v *View) Confirm(m *wire.Confirm) heard.Confirmation {
	c := &v.calls
	c.own = slices.DeleteFunc(c.own, func(a *asking) bool { return v.clock-a.began > askingLasts })
	a := c.asking(m.Nonce)
	if a == nil {
		a = &asking{Confirm: &wire.Confirm{Nonce: m.Nonce, Asker: v.cfg.Self, Phones: m.Phones, Topics: m.Topics}, began: v.clock, question: v.ask()}
		c.own = append(c.own, a)
	}
	for _, p := range v.peers {
		if !slices.Contains(a.through, p) && v.passOn(p, a.Confirm) {
			a.through = append(a.through, p)
		}
	}
	awaited := slices.DeleteFunc(slices.Clone(a.Phones), func(phone event.PhoneID) bool {
		return v.excused(phone) || slices.ContainsFunc(a.answers, func(answer post.Answer) bool { return answer.Phone == phone })
	})
	return heard.Confirmation{InReach: v.InTouch(), Relayed: v.answered(a.question), Awaited: awaited, Answers: slices.Clone(a.answers)}
}

func (c *calls) asking(nonce uint64) *asking {
	if i := slices.IndexFunc(c.own, func(a *asking) bool { return a.Nonce == nonce }); i >= 0 {
		return c.own[i]
	}
	return nil
}

// excused reports whether a phone need not be called.
func (v *View) excused(phone event.PhoneID) bool {
	return v.cfg.Table.Excused(roster.Member{Phone: phone}, v.Has)
}

// passOn sends a Confirm to another relay at once, and calls a member that it names at that one's next turn. It reports whether it does either.
func (v *View) passOn(p *peer, m *wire.Confirm) bool {
	switch {
	case len(m.Phones) == 0:
		return false
	case p == v.uplink || v.hub && p.feed.all && !v.lapsed(p):
		v.cfg.Send(p.Link, m)
	case v.hub && p.feed.started && !v.lapsed(p) && slices.Contains(m.Phones, p.Phone) && !v.excused(p.Phone):
		p.calls.add(m.Call(), v.time.Now)
	default:
		return false
	}
	return true
}

func (v *View) onCalls(from *peer, m *wire.Calls) {
	if from == v.uplink {
		v.calls.answers = append(v.calls.answers, reply{from, m.Answer(v.answerThroughHub)})
	}
}

func (v *View) onCalled(from *peer, m *wire.Called) {
	for nonce, answer := range m.All {
		v.takeCallsAnswer(from, nonce, answer)
	}
}

func (v *View) onConfirm(from *peer, m *wire.Confirm) {
	named := slices.Contains(m.Phones, v.cfg.Self)
	if !v.hub { // the sender has yet to learn that this phone is a hub no longer
		if named {
			v.onCalls(from, &wire.Calls{Calls: []wire.Call{m.Call()}})
		}
		return
	}
	// The asker's own hub gathers every answer. Any other waits only for its own members.
	awaited := slices.DeleteFunc(slices.Clone(m.Phones), func(phone event.PhoneID) bool {
		h, known := v.Heard(phone)
		isMember := func(p *peer) bool { return p.Phone == phone && p != from }
		return !known || h.Ago > InTouchFor || v.excused(phone) || from.feed.all && !slices.ContainsFunc(v.peers, isMember)
	})
	if v.calls.asking(m.Nonce) != nil || !v.calls.relayed.Open(v.clock, from, m, awaited) {
		return
	}
	if named {
		v.calls.relayed.Take(v.cfg.Self, m.Nonce, v.answerThroughHub(m.Call()))
	}
	for _, p := range v.peers {
		if p != from {
			v.passOn(p, m)
		}
	}
}

func (v *View) onConfirmed(from *peer, m *wire.Confirmed) {
	for _, answer := range m.Answers {
		v.takeCallsAnswer(from, m.Nonce, answer)
	}
}

// takeCallsAnswer checks one that is for this phone's own form, and keeps any other for its asker.
func (v *View) takeCallsAnswer(from *peer, nonce uint64, answer post.Answer) {
	a := v.calls.asking(nonce)
	if a == nil {
		if answer.Phone == from.Phone || from.feed.all {
			v.calls.relayed.Take(answer.Phone, nonce, answer)
		}
		return
	}
	isNew := !slices.ContainsFunc(a.answers, func(other post.Answer) bool { return other.Phone == answer.Phone })
	if isNew && slices.Contains(a.Phones, answer.Phone) && answer.Answers(v.question(a.Call(), answer.Phone)) {
		a.answers = append(a.answers, answer)
	}
}

// repliesDue gives the answers that are to go now, and has the posts that wait on their links go ahead of them.
func (v *View) repliesDue() (replies []reply) {
	replies, v.calls.answers = v.calls.answers, nil
	v.calls.relayed.Reply(v.clock, v.callPeriod(), func(to *peer, m *wire.Confirmed) {
		if m.Awaited = nil; len(m.Answers) > 0 && slices.Contains(v.peers, to) {
			replies = append(replies, reply{to, m})
		}
	})
	for _, r := range replies {
		f := &r.to.feed
		f.owesAnswer = f.owesAnswer || len(f.fresh) > 0
		f.hurried = f.owesAnswer
	}
	return replies
}

func (v *View) sendReplies(replies []reply) {
	for _, r := range replies {
		if slices.Contains(v.peers, r.to) {
			v.cfg.Send(r.to.Link, r.message)
		}
	}
}

// answerThroughHub lists the phone's last saved writes too, since no server will pass those on.
func (v *View) answerThroughHub(m wire.Call) post.Answer {
	outbox, _ := v.cfg.Phone.Outbox()
	saved, unposted := v.cfg.Phone.LastSaved()
	answer := post.Answer{Phone: v.cfg.Self, Unposted: unposted, Listed: v.WritesOn(m.Topics, outbox)}
	for _, e := range slices.Backward(saved) {
		if len(answer.Listed) < post.MaxListed && meet(v.Topics(&e), m.Topics) {
			answer.Listed = append(answer.Listed, e.ID)
		}
	}
	return answer.Proved(v.question(m, m.Asker))
}

// question is a call as it stands between this phone and another. It has no key if that one is not trusted.
func (v *View) question(m wire.Call, other event.PhoneID) post.Question {
	q := post.Question{Site: v.cfg.Site, Nonce: m.Nonce, Topics: m.Topics}
	key, trusted := v.cfg.KeyOf(other)
	if !trusted {
		return q
	}
	if v.calls.keys == nil {
		v.calls.keys = map[event.PhoneID][]byte{}
	}
	if v.calls.keys[other] == nil {
		v.calls.keys[other], _ = v.cfg.Secret.Agree(key, trust.ForAnswer) // with none, no answer is believed
	}
	q.Key = v.calls.keys[other]
	return q
}

// WritesOn gives the newest of some writes in the outbox that are on some topics, as many as an answer may list.
func (v *View) WritesOn(topics []post.Topic, writes stretch.Ranges) (listed []event.ID) {
	for _, id := range v.newest(writes, searchedAmong) {
		if len(listed) < post.MaxListed && meet(v.ownTopics(id), topics) {
			listed = append(listed, id)
		}
	}
	return listed
}

// RecentAmong gives a row's Recent.
func (v *View) RecentAmong(writes stretch.Ranges) (recent []post.Recent) {
	for _, id := range v.newest(writes, recentAmong) {
		for _, topic := range v.ownTopics(id) {
			if topic.Class() == post.Chart && len(recent) < post.MaxRecent {
				recent = append(recent, post.Recent{Topic: topic, Boot: id.Boot, Counter: id.Counter})
			}
		}
	}
	return recent
}

// Owed gives the writes on some topics that phones named as they were put away in this outage. Those phones are not called.
func (v *View) Owed(topics []post.Topic) (owed []event.ID) {
	for _, phone := range v.screens.phones {
		row := v.cfg.Table.Row(phone)
		for _, r := range row.Recent {
			if slices.Contains(topics, r.Topic) && v.Has(row) {
				owed = append(owed, event.ID{Phone: phone, Boot: r.Boot, Counter: r.Counter})
			}
		}
	}
	return owed
}

// newest gives the last of the phone's writes, the newest first. Boots have no order, except that this one is the last.
func (v *View) newest(writes stretch.Ranges, most int) (ids []event.ID) {
	for _, thisBoot := range []bool{true, false} {
		for _, r := range slices.Backward(writes) {
			for counter := r.To; counter >= r.From && len(ids) < most && thisBoot == (r.Boot == v.cfg.Boot); counter-- {
				ids = append(ids, r.At(counter))
			}
		}
	}
	return ids
}

func meet(a, b []post.Topic) bool {
	return slices.ContainsFunc(a, func(topic post.Topic) bool { return slices.Contains(b, topic) })
}

// ownTopics gives the topics of a write in the outbox, or none if it is too large to post. It seldom has to read it.
func (v *View) ownTopics(id event.ID) []post.Topic {
	topics, known := v.calls.topics[id]
	if known {
		return topics
	}
	e, readable := v.cfg.Phone.OwnWrite(id)
	if !readable {
		return nil
	}
	if len(e.Body) < post.MaxBytes {
		topics = v.TopicsOf(&e)
	}
	if v.calls.topics == nil || len(v.calls.topics) >= 2*searchedAmong {
		v.calls.topics = map[event.ID][]post.Topic{}
	}
	v.calls.topics[id] = topics
	return topics
}
