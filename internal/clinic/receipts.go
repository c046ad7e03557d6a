package clinic

import (
	"cmp"
	"slices"
	"strings"
)

func groupOf(r *Record) string { return r.Field("group") }

func expiryOf(r *Record) string { return asWritten(r.get("expires")) }

// receiptsGiving gives the receipts with some value that nobody has knowingly replaced. More than one must agree.
func receiptsGiving(h history, value func(*Record) string) history {
	return knowledge{}.current(slices.DeleteFunc(h.of(KindBloodReceive), func(r *Record) bool { return value(r) == "" }))
}

// standingReceipts gives those that a unit's group, product or expiry rests on.
func standingReceipts(h history) history {
	return slices.Concat(receiptsGiving(h, expiryOf), receiptsGiving(h, productOf), receiptsGiving(h, groupOf))
}

// values gives the different values that some records have, up to more than any real dispute has.
func (h history) values(value func(*Record) string) (values []string) {
	const most = 64
	for _, r := range slices.Backward(h) {
		if v := value(r); len(values) < most && !slices.Contains(values, v) {
			values = append(values, v)
		}
	}
	slices.Reverse(values)
	return values
}

// disputedReceipts raises receipts that disagree. Meanwhile the unit has no group, either product, and the first expiry.
func (in *inbox) disputedReceipts(u *Unit, h history) {
	groups := receiptsGiving(h, groupOf)
	if slices.ContainsFunc(groups, func(r *Record) bool { return !sameGroup(groupOf(r), groupOf(groups[0])) }) {
		in.raise(AlertGroup, "Receipts disagree on the group of unit "+u.Key, groups, groupOf).Remedy = remedies[AlertReceipt]
		u.Group = ""
	}
	var disputed history
	if products := receiptsGiving(h, productOf); products.differ(productOf) {
		disputed = products
		u.Product = strings.Join(products.values(productOf), " or ")
	}
	if expiries := receiptsGiving(h, expiryOf); u.takeFirstExpiry(expiries) {
		disputed = weave(disputed, expiries)
	}
	if len(disputed) > 0 {
		in.raise(AlertReceipt, "Receipts disagree on the product or the expiry of unit "+u.Key, disputed, func(r *Record) string {
			return joined(", ", spaced(productOf(r)), labelled("expires", in.site.expiryInWords(r)))
		})
	}
}

// takeFirstExpiry reports whether some receipts disagree on the expiry, and then gives the unit the soonest.
func (u *Unit) takeFirstExpiry(receipts history) (differ bool) {
	var soonest Unit
	for i, r := range receipts {
		one := Unit{zone: u.zone}
		one.takeExpiry(r.get("expires"))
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

func (s Site) expiryInWords(r *Record) string {
	u := Unit{zone: s.Zone}
	u.takeExpiry(r.get("expires"))
	if u.Expires == 0 {
		return u.UnreadExpires
	}
	return s.date(u.Expires)
}
