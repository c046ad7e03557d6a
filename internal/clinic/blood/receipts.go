package blood

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tidwall/gjson"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/phrase"
)

// products are those whose rules are known. A unit of any other is checked as red cells.
var products = []string{"red_cells", "whole_blood", "plasma", "platelets"}

func groupOf(receipt *record.Record) string { return receipt.Field("group") }

// productOf reads a receipt's product. One that is listed may be in any case, with spaces or hyphens between its words.
func productOf(receipt *record.Record) string {
	written := cmp.Or(receipt.Field("product"), record.AsWritten(receipt.Get("product")))
	name := strings.Join(strings.Fields(strings.ReplaceAll(strings.ToLower(written), "-", " ")), "_")
	if slices.Contains(products, name) {
		return name
	}
	return written
}

// IsExpiry reports whether a value is understood as an expiry. A year such as 0027, which a date field makes of two digits, is not.
func IsExpiry(v gjson.Result) bool {
	ms, _ := record.MomentOf(v, time.UTC)
	return ms > 0
}

// Expiry reads a value as a unit's last moment in Unix milliseconds, or gives zero. A date alone lasts to the end of that day.
func Expiry(v gjson.Result, zone *time.Location) int64 {
	if !IsExpiry(v) {
		return 0
	}
	if day, err := time.Parse(time.DateOnly, v.Str); err == nil {
		return record.StartOfDay(day.AddDate(0, 0, 1), zone).UnixMilli() - 1
	}
	ms, _ := record.MomentOf(v, time.UTC)
	return ms
}

func expiryOf(receipt *record.Record) int64 { return Expiry(receipt.Get("expires"), receipt.Zone) }

// statedExpiry is the same for receipts that mean the same expiry, and is empty for one that gives none.
func statedExpiry(receipt *record.Record) string {
	if ms := expiryOf(receipt); ms != 0 {
		return fmt.Sprint(ms)
	}
	return record.AsWritten(receipt.Get("expires"))
}

// expiryInWords is empty unless the expiry is understood.
func expiryInWords(receipt *record.Record) phrase.Phrase {
	if ms := expiryOf(receipt); ms != 0 {
		return record.Site{Zone: receipt.Zone}.Date(ms)
	}
	return ""
}

// contents are the receipts that a bag's group, product and expiry rest on. Where one has several, they must agree.
type contents struct{ groups, products, expiries record.History }

func contentsOf(h record.History) contents {
	giving := func(value func(*record.Record) string) record.History {
		return slices.DeleteFunc(h.Of(record.KindBloodReceive), func(r *record.Record) bool { return value(r) == "" })
	}
	var k record.Knowledge
	named := giving(productOf)
	c := contents{groups: k.CurrentDetail(giving(groupOf)), products: k.CurrentDetail(named), expiries: k.CurrentDetail(giving(statedExpiry))}
	// A receipt with a new product is more likely to be of another bag than to correct the first. So it replaces nothing,
	// until a further receipt repeats one of the products.
	confirms := func(r *record.Record) bool {
		return !slices.Contains(record.Tail(c.products, record.LeastReach), r) && productOf(r) == productOf(c.products.Last())
	}
	if named.Differ(productOf) && !slices.ContainsFunc(named, confirms) {
		return contents{groups: giving(groupOf), products: named, expiries: giving(statedExpiry)}
	}
	return c
}

// fill gives a unit its contents. While receipts disagree, it has no group, either product, and the soonest expiry.
func (c contents) fill(u *Unit) {
	if len(c.groups) > 0 && !c.groupsDiffer() {
		u.Group = groupOf(c.groups.Last())
	}
	u.Product = strings.Join(c.products.Values(productOf), eitherProduct)
	for _, r := range c.expiries {
		switch ms := expiryOf(r); {
		case ms == 0:
			u.UnreadExpires = statedExpiry(r)
		case u.Expires == 0 || ms < u.Expires:
			u.Expires = ms
		}
	}
}

// eitherProduct parts the products of a unit whose receipts disagree.
const eitherProduct = " or "

func (c contents) groupsDiffer() bool {
	return slices.ContainsFunc(c.groups, func(r *record.Record) bool { return !SameGroup(groupOf(r), groupOf(c.groups[0])) })
}

// raiseDisputes raises the receipts that disagree.
func (c contents) raiseDisputes(in *record.Inbox, key string) {
	if c.groupsDiffer() {
		group := func(r *record.Record) phrase.Phrase { return phrase.Plain(groupOf(r)) }
		in.Raise(record.AlertGroup, phrase.Label("alert.unitGroup", key), c.groups, group).Remedy = record.Remedies[record.AlertReceipt]
	}
	var disputed record.History
	if c.products.Differ(productOf) {
		disputed = c.products
	}
	if c.expiries.Differ(statedExpiry) {
		disputed = record.Weave(disputed, c.expiries)
	}
	if len(disputed) > 0 {
		in.Raise(record.AlertReceipt, phrase.Label("alert.unitContents", key), disputed, func(r *record.Record) phrase.Phrase {
			return phrase.Join(phrase.Comma, productInWords(productOf(r)), phrase.Label("blood.expires", cmp.Or(expiryInWords(r), phrase.Plain(statedExpiry(r)))))
		})
	}
}
