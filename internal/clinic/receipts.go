package clinic

import (
	"cmp"
	"slices"
	"strings"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/words"
)

func groupOf(r *record.Record) string { return r.Field("group") }

func expiryOf(r *record.Record) string { return record.AsWritten(r.Get("expires")) }

// receiptsGiving gives the receipts with some value that nobody has knowingly replaced. More than one must agree.
func receiptsGiving(h record.History, value func(*record.Record) string) record.History {
	return record.Knowledge{}.Current(slices.DeleteFunc(h.Of(record.KindBloodReceive), func(r *record.Record) bool { return value(r) == "" }))
}

// standingReceipts gives those that a unit's group, product or expiry rests on.
func standingReceipts(h record.History) record.History {
	return slices.Concat(receiptsGiving(h, expiryOf), receiptsGiving(h, productOf), receiptsGiving(h, groupOf))
}

// disputedReceipts raises receipts that disagree. Meanwhile the unit has no group, either product, and the first expiry.
func disputedReceipts(in *record.Inbox, u *Unit, h record.History) {
	groups := receiptsGiving(h, groupOf)
	if slices.ContainsFunc(groups, func(r *record.Record) bool { return !sameGroup(groupOf(r), groupOf(groups[0])) }) {
		in.Raise(record.AlertGroup, "Receipts disagree on the group of unit "+u.Key, groups, groupOf).Remedy = record.Remedies[record.AlertReceipt]
		u.Group = ""
	}
	var disputed record.History
	if products := receiptsGiving(h, productOf); products.Differ(productOf) {
		disputed = products
		u.Product = strings.Join(products.Values(productOf), " or ")
	}
	if expiries := receiptsGiving(h, expiryOf); u.takeFirstExpiry(expiries) {
		disputed = record.Weave(disputed, expiries)
	}
	if len(disputed) > 0 {
		in.Raise(record.AlertReceipt, "Receipts disagree on the product or the expiry of unit "+u.Key, disputed, func(r *record.Record) string {
			return words.Joined(", ", words.Spaced(productOf(r)), words.Labelled("expires", Site(in.Site).expiryInWords(r)))
		})
	}
}

// takeFirstExpiry reports whether some receipts disagree on the expiry, and then gives the unit the soonest.
func (u *Unit) takeFirstExpiry(receipts record.History) (differ bool) {
	var soonest Unit
	for i, r := range receipts {
		one := Unit{zone: u.zone}
		one.takeExpiry(r.Get("expires"))
		differ = differ || i > 0 && (one.Expires != soonest.Expires || one.UnreadExpires != soonest.UnreadExpires)
		soonest.UnreadExpires = cmp.Or(soonest.UnreadExpires, one.UnreadExpires)
		if one.Expires != 0 && (soonest.Expires == 0 || one.Expires < soonest.Expires) {
			soonest.Expires = one.Expires
		}
	}
	if differ {
		u.Expires = soonest.Expires
		u.UnreadExpires = soonest.UnreadExpires
	}
	return differ
}

func (s Site) expiryInWords(r *record.Record) string {
	u := Unit{zone: s.Zone}
	u.takeExpiry(r.Get("expires"))
	if u.Expires == 0 {
		return u.UnreadExpires
	}
	return record.Site(s).Date(u.Expires)
}
