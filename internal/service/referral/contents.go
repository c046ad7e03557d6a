package referral

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tidwall/gjson"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/drugs"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/phrase"
)

// The reasons why a referral may not be complete.
const (
	LacksRecords     = "records"     // the sender lacked some records, or could not tell that it had them all
	LacksUnsorted    = "unsorted"    // some records may be another patient's, and were left out
	LacksRestricted  = "restricted"  // restricted notes do not travel
	LacksAttachments = "attachments" // pictures that were not chosen, and other large records, do not travel
)

// A Letter is what the referring clinician says. A record of the kind "referral" has the same fields.
type Letter struct {
	To           string `json:"to,omitempty"`
	Reason       string `json:"reason,omitempty"`
	Contact      string `json:"contact,omitempty"`       // at the sending site
	ContactThere string `json:"contact_there,omitempty"` // at the receiving one
	Transport    string `json:"transport,omitempty"`     // what the patient needs on the way
}

// A Cover is what a receiver reads before taking a referral in. It then stays on the chart, as a record.
type Cover struct {
	// Person names the patient's first registration, at whichever site. If the sender had merged two people, the file is of this one.
	Person string `json:"referred_person,omitempty"`
	// Unregistered names the registrations that were struck off their chart, at any site.
	Unregistered []string `json:"unregistered,omitempty"`
	// Others names those of the people whom a split or an undone merge has told them from.
	Others []string `json:"others,omitempty"`

	Letter
	Wristband string `json:"wristband"`
	Name      string `json:"name"`
	From      string `json:"from"`            // the sending site's name
	Phone     string `json:"phone,omitempty"` // the name of the phone that made the file; empty if a server did
	Sender    string `json:"sender,omitempty"`
	Made      int64  `json:"made"` // in Unix milliseconds
	// Fingerprint is of the sending site's key if its kit Certified the signer, as it does a server. Otherwise it is of the signer's own.
	Fingerprint string   `json:"fingerprint"`
	Certified   bool     `json:"certified"`
	Complete    bool     `json:"complete"`
	Lacks       []string `json:"lacks,omitempty"`
	// Orders were open at the sender. They are offered to the receiver's staff, who decide whether to continue each.
	Orders []Line `json:"orders,omitempty"`
	// DisputedAge has the ages and births that the sender's records disagree about. The patient's details give only one.
	DisputedAge []string `json:"disputed_age,omitempty"`
	// Hazards are those of transfusions that nobody has decided about.
	Hazards []Hazard `json:"hazards,omitempty"`
}

// A Hazard gives the kind of an alert, and the Origin of the transfusion that it is about.
type Hazard struct {
	Origin string `json:"origin"`
	Kind   string `json:"kind"`
}

// Contents is all that a file holds.
type Contents struct {
	Cover Cover `json:"cover"`
	// Arrival registers the patient.
	Arrival Line `json:"arrival"`
	// Current has what must count at the receiver as its own records do: the triage, allergies, open tasks, recent doses,
	// and this stay's vital signs, fluids and laboratory results.
	Current []Line `json:"current"`
	// History has every other record, which the receiver only reads.
	History []Line `json:"history"`
	// Pictures are those that the sender chose.
	Pictures []Picture `json:"pictures,omitempty"`
	// AllPictures says that those are all the attachments that its cover says it lacks. See asSent.
	AllPictures bool `json:"all_pictures,omitempty"`
	// Merged has all the patient's wristbands at the sender.
	Merged []string `json:"merged,omitempty"`
	// Former has those that they had at the sites that they came from, or before a split.
	Former []string `json:"former,omitempty"`
	// Amendments names the splits, and undone corrections and merges, that the sender had. A withdrawal by one of these that the
	// file does not repeat has been undone.
	Amendments []string `json:"amendments,omitempty"`
	// ChartLength is how many records the sender's chart had.
	ChartLength int `json:"chart_length,omitempty"`
}

// A Line is one record, as it travels.
type Line struct {
	// Origin is the same in every file that brings the record, through however many sites.
	Origin string          `json:"origin"`
	Kind   string          `json:"kind"`
	At     int64           `json:"at,omitempty"`
	By     string          `json:"by,omitempty"`
	Site   string          `json:"site,omitempty"`  // the name of the site that wrote it, if that is not the sender
	Units  []string        `json:"units,omitempty"` // of blood
	Body   json.RawMessage `json:"body"`
	// Recorder typed it in the name of By. NoPIN says that no PIN vouches for either.
	Recorder string `json:"recorder,omitempty"`
	NoPIN    bool   `json:"no_pin,omitempty"`
	// Ends is the Origin of the task that the record closes, the order that it stops, or the record that it corrects.
	Ends string `json:"ends,omitempty"`
	// Course is the Origin of the first order of those that an order, a dose or a stop belongs with.
	Course string `json:"course,omitempty"`
	// Last is the Origin of an order's last dose, given or withheld.
	Last string `json:"last,omitempty"`
	// Delays says whether an order waited after each of its drug's last doses, by their Origins.
	Delays map[string]bool `json:"delays,omitempty"`
	// Saw has the Origins of the last registrations, triages or doses that the author of one had seen.
	Saw []string `json:"saw,omitempty"`
}

func (c Contents) lines() []Line { return slices.Concat([]Line{c.Arrival}, c.Current, c.History) }

func (c Contents) sender() siteID { return siteID(record.SiteOf(c.Arrival.Origin)) }

func (c Contents) coverOrigin() string { return fmt.Sprintf("%s/%d", c.Arrival.Origin, c.Cover.Made) }

type fields = map[string]any

// bodyOf encodes the fields that are not empty.
func bodyOf(all fields) json.RawMessage {
	maps.DeleteFunc(all, func(_ string, v any) bool { return v == "" || v == int64(0) || v == 0.0 })
	body, _ := json.Marshal(all) // they are texts, finite numbers and valid JSON
	return body
}

// withField gives a body with one more field.
func withField(body json.RawMessage, name string, value any) json.RawMessage {
	all := fields{}
	for name, value := range gjson.ParseBytes(body).Map() {
		all[name] = json.RawMessage(value.Raw)
	}
	all[name] = value
	return bodyOf(all)
}

// Says puts a cover in words: who signed it, whether it is complete, and what its letter says.
func (c Cover) Says() phrase.Phrase {
	body, _ := json.Marshal(c) // it has only texts, numbers and valid JSON
	return clinic.Describe(record.Draft(record.KindReferralReceived, body))
}

// offerInWords puts one of a cover's Orders in words.
func offerInWords(r *record.Record, zone *time.Location) phrase.Phrase {
	r.Zone = zone
	order := drugs.ReadOrder(r)
	state := phrase.Join(phrase.Colon, phrase.Label("referral.state", r.Field("state")), r.Field("reason"))
	remarks := phrase.Join(phrase.Semicolon, state, phrase.When(r.Field(record.FieldDoubt) != "", phrase.Say("referral.doubted")),
		phrase.Label("referral.passedOn", r.Field(record.FieldOriginSite)))
	return phrase.Join(" ", order.Summary(), phrase.When(order.StartsAt != order.Time, phrase.Label("order.from", r.Zoned(order.StartsAt))),
		phrase.When(order.EndsAt != 0, phrase.Label("order.until", r.Zoned(order.EndsAt))), phrase.Bracketed(remarks))
}
