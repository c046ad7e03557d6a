package blood

import (
	"cmp"
	"slices"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/phrase"
)

// What has become of a blood unit.
const (
	FateUnknown    = "unknown"
	FateInStock    = "in_stock"
	FateOut        = "out"
	FateTransfused = "transfused"
	FateDiscarded  = "discarded"
)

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
	LongestOut int64            `json:"longest_out,omitempty"`
	Alerts     []record.Alert   `json:"alerts"`
	Timeline   []*record.Record `json:"timeline,omitzero"`
	// UnreadExpires is an expiry that was not understood, as it was written. Expires is then zero. A stored board does
	// without it until the unit is folded again.
	UnreadExpires string `json:"unread_expires,omitempty" cbor:"-"`
	// Unreceived says that no receipt of it stands.
	Unreceived bool `json:"unreceived,omitempty"`
	// Keys lists every label that the unit's records were written under. SameAs is its own, if that is not Key.
	Keys   []string `json:"keys,omitempty"`
	SameAs string   `json:"same_as,omitempty"`
	// MaybeUsed says what was done under a label that fits this unit and another of its donation.
	MaybeUsed []phrase.Phrase `json:"maybe_used,omitempty"`
	// NotedLabels are those under which the unit's number was used with an unusual code.
	NotedLabels []string `json:"-" cbor:"noted_labels,omitempty"`
	// Candidates are the units that Key could mean, if it fits several.
	Candidates []string `json:"candidates,omitempty"`
	// Chains are the entities that the fold read. The chart is whole only if all of them are.
	Chains []event.Entity `json:"-" cbor:"chains"`
	// PatientChains are those that say whether it went to one patient, if it went to several wristbands.
	PatientChains []event.Entity `json:"-" cbor:"-"`

	bag        *bag
	groups     []string        // each that its receipts give
	bands      map[string]bool // of its Patients
	untimed    bool            // the time of a handover or a return was not understood
	discarded  []fault
	firstGiven record.History // at most mostNamed of its transfusions
	given      map[event.ID]transfused
}

// transfused is what a unit's chart says of one of its transfusions.
type transfused struct {
	stands, struck bool
	faults         []fault // of the unit at that time
}

// InStock reports whether the unit can still be given, whether or not it is in the cold store.
func (u *Unit) InStock() bool { return u.Fate == FateInStock || u.Fate == FateOut }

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
		read = append(read, b.chains.Entities()...)
	}
	units := map[string]*Unit{}
	for _, b := range d {
		own, err := s.unit(b)
		if err != nil {
			return nil, err
		}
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

// state folds what the bag holds and what became of it, once. The result has no alerts, and must not be changed.
func (b *bag) state() *Unit {
	if b.folded != nil {
		return b.folded
	}
	h := b.chains.Together()
	h.Refile()
	u := &Unit{Key: b.key, Keys: b.keys(), Fate: FateUnknown, Timeline: h, Unreceived: len(b.candidates) == 0, bag: b}
	for _, candidate := range b.candidates {
		u.Candidates = append(u.Candidates, candidate.key)
	}
	u.NotedLabels = notedLabels(h)
	b.contents = contentsOf(h)
	b.contents.fill(u)
	u.groups = b.contents.groups.Values(groupOf)
	u.firstGiven = slices.Clone(record.Head(h.Of(record.KindTransfusion), mostNamed))
	u.given = map[event.ID]transfused{}
	for _, r := range h {
		if r.Kind == record.KindTransfusion && r.Struck {
			u.given[r.ID] = transfused{struck: true}
		}
	}
	for _, r := range (record.Knowledge{}).InCareOrder(h.Of(record.CustodyKinds...)) {
		u.apply(r)
	}
	b.folded = u
	return u
}

// unit is a bag's state with its alerts.
func (s Site) unit(b *bag) (*Unit, error) {
	u := new(*b.state())
	u.MaybeUsed = b.maybeUsed()
	h := record.History(u.Timeline)
	onePatient := s.joinRecipients(u)
	in := record.Site(s).NewInbox(event.Entity{Type: record.UnitType, Key: b.key}, h)
	if len(u.Patients) > 1 {
		in.Raise(record.AlertUnit, u.sharedHeadline(), u.firstGiven, recipient).Remedy = phrase.Say("remedy.transfusion")
	} else if current := claims(h.Of(record.CustodyKinds...)); current.Differ(func(r *record.Record) string { return whoseBand(r, onePatient) }) {
		alert := in.Raise(record.AlertHolder, phrase.Label("alert.holder", b.key), current, whose)
		if !u.InStock() {
			alert.Remedy = phrase.Say("remedy.correct")
		}
	}
	b.contents.raiseDisputes(in, b.key)
	doubtfulLabels(in, b)
	doubtfulTwins(in, u, b)
	in.RaiseUnchecked(func(spell roster.BlindSpell) bool { return u.InStock() && len(h) > 0 && h[0].WrittenBy(spell) },
		func(until phrase.Phrase) phrase.Phrase { return phrase.Say("alert.uncheckedUnit", "time", until) })
	err := s.doubtOtherLabels(in, u)
	in.RaiseTooLarge()
	u.Alerts, _ = in.Worded()
	u.bag, u.firstGiven = nil, nil // a list may keep the unit, and must not keep its records
	return u, err
}

// claims gives the records that each say where the unit is now. Steps that merely led up to a later one make no
// claim, seen or not: a receipt, and a handover that a transfusion followed.
func claims(custody record.History) record.History {
	current := record.Knowledge{}.Current(custody)
	if len(current) == 1 && custody.MayHaveOvertaken() { // its phone may have written another after it
		current = append(slices.DeleteFunc(slices.Clone(custody), func(r *record.Record) bool { return !current[0].MayBeOvertakenBy(r) }), current[0])
	}
	transfused := len(current) > 0 && current.Last().Kind == record.KindTransfusion
	return slices.DeleteFunc(current, func(r *record.Record) bool {
		return r.Kind == record.KindBloodReceive || transfused && r.Kind == record.KindBloodHandover
	})
}

// apply takes the unit's next standing record. Nothing but a correction brings back a unit that was used or discarded.
func (u *Unit) apply(r *record.Record) {
	fate, holder := custodyAfter(r)
	switch r.Kind {
	case record.KindBloodReceive:
		u.Unreceived = false
		if u.Fate != FateUnknown { // a receipt written offline can land after what followed it
			return
		}
	case record.KindBloodDiscard:
		u.discarded = []fault{{"discarded", phrase.Join(" ", phrase.Say("unit.recordedDiscarded"), phrase.Bracketed(r.Field("reason"))) + "."}}
	case record.KindBloodHandover:
		u.OutSince = cmp.Or(u.OutSince, r.At())
		u.untimed = u.untimed || r.Misfit(record.AtForm) != ""
	case record.KindBloodReturn:
		u.untimed = u.untimed || r.Misfit(record.AtForm) != ""
		if u.OutSince != 0 {
			u.LongestOut = max(u.LongestOut, r.At()-u.OutSince)
			u.OutSince = 0
		}
		if u.Fate == FateInStock { // it never left, so it is where it was unless the record says otherwise
			holder = cmp.Or(holder, u.Holder)
		}
	case record.KindTransfusion:
		u.addPatient(r)
		u.given[r.ID] = transfused{stands: true, faults: u.faultsAt(r.LatestAt())}
	}
	if fate == FateTransfused || fate != "" && u.Fate != FateTransfused && u.Fate != FateDiscarded {
		u.Fate = fate
		u.Holder = holder
	}
}

func (u *Unit) addPatient(transfusion *record.Record) {
	key := transfusion.Key(record.PatientType)
	if key == "" || u.bands[transfusion.Band()] {
		return
	}
	if u.bands == nil {
		u.bands = map[string]bool{}
	}
	u.bands[transfusion.Band()] = true
	u.Patients = append(u.Patients, key)
}

// custodyAfter says where one record leaves a unit.
func custodyAfter(r *record.Record) (fate, holder string) {
	switch r.Kind {
	case record.KindBloodReceive, record.KindBloodReturn:
		return FateInStock, r.Field("holder")
	case record.KindBloodHandover:
		return FateOut, r.Field("to")
	case record.KindBloodDiscard:
		return FateDiscarded, ""
	case record.KindTransfusion:
		return FateTransfused, r.Key(record.PatientType)
	}
	return "", ""
}

func whose(r *record.Record) phrase.Phrase {
	fate, holder := custodyAfter(r)
	return phrase.Join(" ", phrase.Term("fate", fate), phrase.Bracketed(holder))
}

// whoseBand is the same for records that differ only in how they spell a holder, or in which of a patient's wristbands they name.
func whoseBand(r *record.Record, recipient string) string {
	if r.Kind == record.KindTransfusion && recipient != "" {
		return recipient
	}
	return record.KeyOf(string(whose(r)))
}

// joinRecipients leaves a unit one patient if all of its patients' wristbands are merged, and then gives their key.
// If their charts cannot be read they stay apart, which raises an alert.
func (s Site) joinRecipients(u *Unit) string {
	if len(u.Patients) < 2 || s.OnePatient == nil {
		return ""
	}
	key, read := s.OnePatient(u.Patients)
	u.PatientChains = read
	if key != "" {
		u.Holder = key
		u.Patients = []string{key}
	}
	return key
}
