package record

import (
	"cmp"
	"slices"
)

// This file reads the covers of the referrals that were taken in. A cover says how its sender's orders stood.

// An Offer is an order that was open at a referral's sender.
type Offer struct {
	Cover  *Record
	Order  *Record // a draft
	Origin string
	Course string
	Last   string          // the Identity of its last dose, given or withheld
	Delays map[string]bool // whether it waited after each of its drug's last doses, by their Identity
}

// PassedOn reports whether the sender had itself only been offered the order.
func (o Offer) PassedOn() bool { return o.Order.Field(FieldOriginSite) != "" }

// Offers gives those of some covers, in their order.
func Offers(covers ...*Record) (offers []Offer) {
	for _, cover := range covers {
		for _, line := range cover.Get("orders").Array() {
			origin, delays := line.Get("origin").Str, map[string]bool{}
			for dose, waited := range line.Get("delays").Map() {
				delays[dose] = waited.Bool()
			}
			offers = append(offers, Offer{cover, Draft(KindOrder, []byte(line.Get("body").Raw)), origin, cmp.Or(line.Get("course").Str, origin), line.Get("last").Str, delays})
		}
	}
	return offers
}

// OffersByOrigin gives every offer of a chart's covers.
func (h History) OffersByOrigin() map[string]Offer {
	offers := map[string]Offer{}
	for _, offer := range Offers(h.Covers()...) {
		offers[offer.Origin] = offer
	}
	return offers
}

// Covers gives a chart's last covers.
func (h History) Covers() History { return Tail(h.Of(KindReferralReceived), LeastReach) }

// NewestCovers gives each sender's last cover, unless the sender of a later one had taken that file in too.
func (h History) NewestCovers() (newest History) {
	for _, cover := range h.Covers() {
		newest = append(slices.DeleteFunc(newest, func(earlier *Record) bool {
			return SiteOf(earlier.Origin()) == SiteOf(cover.Origin()) || cover.SawElsewhere(earlier.Origin())
		}), cover)
	}
	return newest
}

// Made is when a cover's file was made, by its sender's clock.
func (r *Record) Made() int64 { return r.Get("made").Int() }

// Declines reports whether the record says that an offered order is not to be continued.
func (r *Record) Declines() bool { return r.Kind == KindAcknowledge && r.Field("declined") != "" }
