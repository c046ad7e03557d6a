package heard

import (
	"slices"
	"time"

	"lifeboat/internal/format/post"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

// A phone that was heard a moment ago may have left reach since, and its relay has not missed it yet. So before a dose is
// recorded, its form has the relay call the phones that could have given it.

const (
	callLasts = 5 * time.Second
	// Answers go back together, to save turns on the air, unless one of them keeps the rest waiting for this long.
	gatherFor = 200 * time.Millisecond
	// Beyond so many calls at once from one asker, the rest go unanswered.
	callsPerAsker = 128
)

// A Confirmation is how far one Confirm has got, as its asker sees it.
type Confirmation struct {
	InReach  bool // there is a relay to ask
	ByServer bool
	// Relayed says that the relay has answered for itself. A hub has then sent all that it had. A server's records are to
	// be fetched, up to Through.
	Relayed bool
	Through event.Position
	Awaited []event.PhoneID // the devices that may be in use, and have not answered
	Answers []post.Answer   // the asker must have every write that these list
}

// Calls are the Confirms that a relay has lately passed on. An Asker is the link that one came by.
type Calls[Asker comparable] struct{ open []*call[Asker] }

type call[Asker comparable] struct {
	asker    Asker
	nonce    uint64
	opened   time.Duration
	toldAt   time.Duration   // when the asker was last sent anything, or else opened
	phones   []event.PhoneID // those that were named, and have not answered
	awaited  []event.PhoneID // those of them that are expected to
	answers  []post.Answer   // that have not gone back
	owesWord bool
}

// Open takes a Confirm, and reports whether it is new and within the limits.
func (c *Calls[Asker]) Open(now time.Duration, asker Asker, m *wire.Confirm, awaited []event.PhoneID) bool {
	others := 0
	for _, one := range c.open {
		if one.nonce == m.Nonce {
			return false
		} else if one.asker == asker {
			others++
		}
	}
	if others >= callsPerAsker || len(m.Phones) > wire.MaxHeard || len(m.Topics) > wire.MaxConfirmTopics {
		return false
	}
	c.open = append(c.open, &call[Asker]{
		asker: asker, nonce: m.Nonce, opened: now, toldAt: now, phones: slices.Clone(m.Phones), awaited: slices.Clone(awaited), owesWord: true,
	})
	return true
}

// Take notes one answer from each device that a call named. Only the asker checks its proof.
func (c *Calls[Asker]) Take(from event.PhoneID, nonce uint64, a post.Answer) {
	for _, one := range c.open {
		if one.nonce == nonce && slices.Contains(one.phones, from) && len(a.Listed) <= post.MaxListed {
			answered := func(phone event.PhoneID) bool { return phone == from }
			one.phones, one.awaited = slices.DeleteFunc(one.phones, answered), slices.DeleteFunc(one.awaited, answered)
			one.answers, one.owesWord = append(one.answers, a), true
		}
	}
}

// Reply gives each asker what is due to it, and forgets the calls that are over. A phone may wait so long to be called.
func (c *Calls[Asker]) Reply(now, callPeriod time.Duration, send func(Asker, *wire.Confirmed)) {
	for _, one := range c.open {
		if one.owesWord && (len(one.awaited) == 0 || now >= one.nextWord(callPeriod)) {
			reply := &wire.Confirmed{Nonce: one.nonce, Answers: one.answers, Awaited: slices.Clone(one.awaited)}
			one.answers, one.owesWord, one.toldAt = nil, false, now
			send(one.asker, reply)
		}
	}
	c.open = slices.DeleteFunc(c.open, func(one *call[Asker]) bool { return now-one.opened > callLasts })
}

// nextWord is when the asker is given the answers so far. They trickle in on a full channel, so each wait is longer than the last.
func (c *call[Asker]) nextWord(callPeriod time.Duration) time.Duration {
	return max(c.opened+callPeriod, c.toldAt) + max(gatherFor, (c.toldAt-c.opened)/3)
}

// Has reports whether an asker has a call open.
func (c *Calls[Asker]) Has(asker Asker) bool {
	return slices.ContainsFunc(c.open, func(one *call[Asker]) bool { return one.asker == asker })
}
