package live

import (
	"slices"
	"time"

	"lifeboat/internal/format/post"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

// A phone that was heard a moment ago may have left reach since, and a hub can pass a word on late. So a form for a dose
// calls the phones that could have given it. Each answers with a word that has the call's number.

const (
	callLasts = 5 * time.Second
	// Beyond so many calls at once from one peer, the rest go unanswered.
	callsPerPeer  = 128
	topicsPerCall = 64
)

// A call is one that has lately come through this phone.
type call struct {
	*wire.Call
	from *peer // nil if it is the phone's own
	at   time.Duration
}

// Call asks some phones for a new word, with all that they have posted on some topics. The number must be random.
func (v *View) Call(number uint64, phones []event.PhoneID, topics []post.Topic) {
	v.onCall(nil, &wire.Call{Number: number, Phones: phones, Topics: topics[:min(len(topics), topicsPerCall)]})
}

// HasAnswered reports whether a phone has signed a word since a call. Covers then allows for all that the word lists.
func (v *View) HasAnswered(phone event.PhoneID, number uint64) bool {
	w := v.words.latest(phone)
	return w != nil && slices.Contains(w.Calls, number)
}

func (v *View) onCall(from *peer, m *wire.Call) {
	v.forgetCalls()
	others := 0
	for _, c := range v.calls {
		if c.Number == m.Number {
			return
		} else if c.from == from {
			others++
		}
	}
	if others >= callsPerPeer || len(m.Phones) > wire.MaxHeard || len(m.Topics) > topicsPerCall {
		return
	}
	v.calls = append(v.calls, call{Call: m, from: from, at: v.clock})
	if from != nil && slices.Contains(m.Phones, v.cfg.Self) {
		from.feed.owesHeard, from.feed.owesAnswer = true, true
	}
	for _, p := range v.peers {
		reaches := p == v.uplink || v.hub && !v.lapsed(p) && (p.feed.all || p.feed.started && slices.Contains(m.Phones, p.Phone))
		if p != from && reaches && (v.hub || from == nil) {
			v.cfg.Send(p.Link, m)
		}
	}
}

func (v *View) forgetCalls() {
	v.calls = slices.DeleteFunc(v.calls, func(c call) bool { return v.clock-c.at > callLasts })
}

// callsToAnswer gives the numbers of the last calls for this phone, and their topics.
func (v *View) callsToAnswer() (numbers []uint64, topics []post.Topic) {
	v.forgetCalls()
	for _, c := range slices.Backward(v.calls) {
		if slices.Contains(c.Phones, v.cfg.Self) && len(numbers) < post.MaxCalls {
			numbers, topics = append(numbers, c.Number), append(topics, c.Topics...)
		}
	}
	return numbers, topics
}

// passOnAnswers sends a word back the way that its calls came. The last answer to a call waits for no turn.
func (v *View) passOnAnswers(w *word) {
	for _, c := range v.calls {
		if c.from == nil || !slices.Contains(w.Calls, c.Number) {
			continue
		}
		awaited := func(phone event.PhoneID) bool { return phone != v.cfg.Self && !v.HasAnswered(phone, c.Number) }
		f := &c.from.feed
		f.owesHeard = f.owesHeard || v.hub
		f.owesAnswer = f.owesAnswer || v.hub && !slices.ContainsFunc(c.Phones, awaited)
	}
}
