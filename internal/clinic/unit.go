package clinic

import (
	"cmp"
	"slices"
	"time"

	"github.com/tidwall/gjson"

	"lifeboat/internal/model/event"
)

// What has become of a blood unit.
const (
	FateUnknown    = "unknown"
	FateInStock    = "in_stock"
	FateOut        = "out"
	FateTransfused = "transfused"
	FateDiscarded  = "discarded"
)

// custodyKinds are the records that say where a unit is.
var custodyKinds = []string{KindBloodReceive, KindBloodHandover, KindBloodReturn, KindBloodDiscard, KindTransfusion}

// A Unit is one bag of blood.
type Unit struct {
	Key      string   `json:"key"`
	Group    string   `json:"group,omitempty"`
	Product  string   `json:"product,omitempty"`
	Expires  int64    `json:"expires,omitempty"`
	Fate     string   `json:"fate"`
	Holder   string   `json:"holder,omitempty"`   // a person or a place; once transfused, the patient's key
	Patients []string `json:"patients,omitempty"` // more than one is a conflict
	// OutSince is when it left the cold store, if it has not been back since.
	OutSince int64 `json:"out_since,omitempty"`
	// LongestOut is the longest that it was out before going back to stock, in milliseconds.
	LongestOut int64     `json:"longest_out,omitempty"`
	Alerts     []Alert   `json:"alerts"`
	Timeline   []*Record `json:"timeline,omitzero"`
	// UnreadExpires is an expiry that was not understood, as it was written. Expires is then zero. A stored board does
	// without it until the unit is folded again.
	UnreadExpires string `json:"unread_expires,omitempty" cbor:"-"`
	// Keys lists every label that the unit's records were written under. SameAs is its own, if that is not Key.
	Keys   []string `json:"keys,omitempty"`
	SameAs string   `json:"same_as,omitempty"`
	// MaybeUsed says what was done under a label that fits this unit and another of its donation.
	MaybeUsed []string `json:"maybe_used,omitempty"`
	// Candidates are the units that Key could mean, if it fits several.
	Candidates []string `json:"candidates,omitempty"`
	// Chains are the entities that the fold read. The chart is whole only if all of them are.
	Chains []event.Entity `json:"-" cbor:"chains"`
	// PatientChains are those that say whether it went to one patient, if it went to several wristbands.
	PatientChains []event.Entity `json:"-" cbor:"-"`

	zone    *time.Location  // in which an expiry date ends; nil for UTC
	bands   map[string]bool // of its Patients
	untimed bool            // the time of a handover or a return was not understood
}

// Unit folds the chart of the bag that a label is taken for.
func (s Site) Unit(key string) (*Unit, error) {
	units, err := s.Donation(key)
	return units[key], err
}

// Donation gives the unit under each label that shares a key's donation number.
func (s Site) Donation(key string) (map[string]*Unit, error) {
	d, err := s.donation(key)
	if err != nil {
		return nil, err
	}
	var read []event.Entity
	for _, b := range d {
		read = append(read, b.chains.entities()...)
	}
	units := map[string]*Unit{}
	for _, b := range d {
		own := s.unit(b)
		own.Chains = read
		for entity := range b.chains {
			u := *own
			if entity.Key != b.key {
				u.Key = entity.Key
				u.SameAs = b.key
			}
			units[entity.Key] = &u
		}
	}
	return units, nil
}

func (s Site) unit(b *bag) *Unit {
	h := b.chains.together()
	h.refile()
	u := &Unit{Key: b.key, Keys: b.keys(), Fate: FateUnknown, Timeline: h, MaybeUsed: b.maybeUsed(), zone: s.Zone}
	for _, candidate := range b.candidates {
		u.Candidates = append(u.Candidates, candidate.key)
	}
	custody := h.of(custodyKinds...)
	for _, r := range (knowledge{}).inCareOrder(custody) {
		u.Apply(r)
	}
	recipient := s.joinRecipients(u)
	in := s.inbox(event.Entity{Type: UnitType, Key: b.key}, h)
	if len(u.Patients) > 1 {
		in.raise(AlertUnit, "Unit "+b.key+" is recorded as given to more than one patient", h.of(KindTransfusion),
			func(r *Record) string { return r.Key(PatientType) })
	} else if current := claims(custody); current.differ(func(r *Record) string { return whoseBand(r, recipient) }) {
		in.raise(AlertHolder, "Records disagree on who has unit "+b.key, current, whose)
	}
	in.disputedReceipts(u, h)
	in.doubtfulLabels(b)
	in.doubtfulTwins(u, b)
	in.tooLarge()
	u.Alerts, _ = in.worded()
	return u
}

// claims gives the records that each say where the unit is now. Steps that merely led up to a later one make no
// claim, seen or not: a receipt, and a handover that a transfusion followed.
func claims(custody history) history {
	current := knowledge{}.current(custody)
	transfused := len(current) > 0 && current.last().Kind == KindTransfusion
	return slices.DeleteFunc(current, func(r *Record) bool {
		return r.Kind == KindBloodReceive || transfused && r.Kind == KindBloodHandover
	})
}

// Apply takes the unit's next standing record. Nothing but a correction brings back a unit that was used or discarded.
func (u *Unit) Apply(r *Record) {
	fate, holder := custodyAfter(r)
	switch r.Kind {
	case KindBloodReceive:
		u.Group = cmp.Or(r.Field("group"), u.Group)
		u.Product = cmp.Or(productOf(r), u.Product)
		u.takeExpiry(r.get("expires"))
		if u.Fate != FateUnknown { // a receipt written offline can land after what followed it
			return
		}
	case KindBloodHandover:
		u.OutSince = cmp.Or(u.OutSince, r.At())
		u.untimed = u.untimed || r.misfit(atForm) != ""
	case KindBloodReturn:
		u.untimed = u.untimed || r.misfit(atForm) != ""
		if u.OutSince != 0 {
			u.LongestOut = max(u.LongestOut, r.At()-u.OutSince)
			u.OutSince = 0
		}
	case KindTransfusion:
		u.addPatient(r)
	}
	if fate == FateTransfused || fate != "" && u.Fate != FateTransfused && u.Fate != FateDiscarded {
		u.Fate = fate
		u.Holder = holder
	}
}

func (u *Unit) addPatient(transfusion *Record) {
	key := transfusion.Key(PatientType)
	if key == "" || u.bands[transfusion.band()] {
		return
	}
	if u.bands == nil {
		u.bands = map[string]bool{}
	}
	u.bands[transfusion.band()] = true
	u.Patients = append(u.Patients, key)
}

func (u *Unit) takeExpiry(v gjson.Result) {
	if expires, ok := expiry(v); ok {
		if day, err := time.Parse(time.DateOnly, v.Str); err == nil {
			expires = StartOfDay(day.AddDate(0, 0, 1), u.zone).UnixMilli() - 1 // a date alone lasts to the end of that day
		}
		u.Expires = expires
		u.UnreadExpires = ""
	} else if written := asWritten(v); written != "" {
		u.Expires = 0
		u.UnreadExpires = written
	}
}

// expiry refuses a year such as 0027, which a date field makes of two digits.
func expiry(v gjson.Result) (ms int64, ok bool) {
	ms, _ = moment(v, time.UTC)
	return ms, ms > 0
}

// custodyAfter says where one record leaves a unit.
func custodyAfter(r *Record) (fate, holder string) {
	switch r.Kind {
	case KindBloodReceive, KindBloodReturn:
		return FateInStock, r.Field("holder")
	case KindBloodHandover:
		return FateOut, r.Field("to")
	case KindBloodDiscard:
		return FateDiscarded, ""
	case KindTransfusion:
		return FateTransfused, r.Key(PatientType)
	}
	return "", ""
}

func whose(r *Record) string {
	fate, holder := custodyAfter(r)
	return joined(" ", spaced(fate), bracketed(holder))
}

// whoseBand is the same for records that differ only in how they spell a holder, or in which of a patient's wristbands they name.
func whoseBand(r *Record, recipient string) string {
	if r.Kind == KindTransfusion && recipient != "" {
		return recipient
	}
	return KeyOf(whose(r))
}

// familyOfAny gives a family that has one of some wristbands. It takes nothing from the fold's allowance, whose chart
// would otherwise be cut and counted by this reading and not by its own.
func (s Site) familyOfAny(keys []string) (*family, error) {
	if s.charted != nil && slices.ContainsFunc(keys, func(key string) bool { return s.charted.wearer(key) != nil }) {
		return s.charted, nil
	}
	if a := s.allowance; a != nil {
		s, _ = s.Within(a.read, Need{Kinds: CaseKinds})
	}
	return s.family(keys[0])
}

// joinRecipients leaves a unit one patient if all of its patients' wristbands are merged, and then gives their key.
// If their charts cannot be read they stay apart, which raises an alert.
func (s Site) joinRecipients(u *Unit) string {
	if len(u.Patients) < 2 {
		return ""
	}
	f, err := s.familyOfAny(u.Patients)
	if err != nil {
		return ""
	}
	u.PatientChains = f.chains
	if slices.ContainsFunc(u.Patients, func(key string) bool { return f.wearer(key) != f.wearer(u.Patients[0]) }) {
		return ""
	}
	u.Holder = f.wearer(u.Patients[0]).survivor
	u.Patients = []string{u.Holder}
	return u.Holder
}
