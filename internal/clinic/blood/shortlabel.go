package blood

import (
	"slices"
	"strings"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/words"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/phrase"
)

// A site's own number, such as WBB-014, has another chart than WBB-014-RC has. The app's form finds the bag, but an outside
// system can write on the number alone.

// ShortLabel gives the chart of the unit's number, if the unit is in stock under a site's own number and a code.
func (u *Unit) ShortLabel() (_ event.Entity, ok bool) {
	number := withoutCode(u.Key)
	return event.Entity{Type: record.UnitType, Key: number}, u.InStock() && IsLocal(u.Key) && strings.ContainsAny(record.KeyOf(number), words.Digits)
}

// doubtShortLabel raises whatever used up a bag under the unit's number, unless that number was received as a bag of its own.
// Until somebody acknowledges it, the unit may be that bag.
func (s Site) doubtShortLabel(in *record.Inbox, u *Unit) error {
	short, has := u.ShortLabel()
	if !has || !s.knows(short.Key) {
		return nil
	}
	d, err := s.donation(short.Key)
	if err != nil {
		return err
	}
	b := d.holding(short.Key)
	uses := record.Tail(b.own.Of(record.KindTransfusion, record.KindBloodDiscard), mostNamed)
	if b.received || len(uses) == 0 {
		return nil
	}
	if !in.Raise(record.AlertLabel, phrase.Say("alert.labelCouldBe", "label", b.key, "units", u.bag.inWords()), uses, Describe).Acknowledged {
		u.MaybeUsed = slices.Concat(u.MaybeUsed, b.usesInWords())
	}
	return nil
}
