package blood

import (
	"slices"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/phrase"
)

// Two whole codes of one donation and product can be two bags, as a double collection's are, or one bag and a slip of
// the finger. The records cannot tell which. The app asks whoever receives the second, if it has the first.

// A twin is a bag that may be another under a second code, and the receipts that leave that in doubt.
type twin struct {
	*bag
	receipts record.History
}

// pairTwins finds the bags that may be one.
func (d donation) pairTwins() {
	some := record.Head(d, record.LeastReach)
	for i, a := range some {
		for _, b := range some[:i] {
			if receipts := a.unaskedReceipts(b); receipts != nil {
				a.twins = append(a.twins, twin{b, receipts})
				b.twins = append(b.twins, twin{a, receipts})
			}
		}
	}
}

// unaskedReceipts gives the first receipt of each of two bags that could be one, unless someone who received either knew of the other.
func (b *bag) unaskedReceipts(other *bag) record.History {
	if !b.mayBeTwinOf(other) {
		return nil
	}
	ours := record.Head(b.own.Of(record.KindBloodReceive), record.LeastReach)
	theirs := record.Head(other.own.Of(record.KindBloodReceive), record.LeastReach)
	for _, r := range ours {
		if slices.ContainsFunc(theirs, func(their *record.Record) bool { return !(record.Knowledge{}).Unaware(r, their) }) {
			return nil
		}
	}
	return record.Weave(ours[:1], theirs[:1])
}

func (b *bag) mayBeTwinOf(other *bag) bool {
	if !b.received || !other.received || !b.whole() || !other.whole() {
		return false
	}
	parts := b.divided() && other.divided() && b.division() != other.division()
	return !parts && b.product != "" && b.product == other.product
}

// division is the last two characters of a whole code.
func (l label) division() string { return l.code[len(l.code)-2:] }

func (l label) divided() bool { return l.division() != "00" }

// doubtfulTwins raises each bag that may be this one, while this one is in stock. Until somebody says that they are two,
// whatever used that one up may have used this.
func doubtfulTwins(in *record.Inbox, u *Unit, b *bag) {
	if !u.InStock() {
		return
	}
	for _, t := range b.twins {
		alert := in.Raise(record.AlertLabel, phrase.Say("alert.twins", "unit", b.inWords(), "other", t.key), t.receipts, Describe)
		onTwin := t.chains.Together().Of(record.KindAcknowledge)
		alert.Acknowledged = alert.Acknowledged || slices.ContainsFunc(onTwin, func(r *record.Record) bool { return r.Field("alert") == alert.ID })
		if !alert.Acknowledged {
			u.MaybeUsed = append(u.MaybeUsed, t.usesInWords()...)
		}
	}
}
