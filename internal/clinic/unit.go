package clinic

import (
	"cmp"
	"slices"

	"github.com/tidwall/gjson"

	"lifeboat/internal/event"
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

	untimed bool // the time of a handover or a return was not understood
}

// Unit folds a blood unit's chart.
func (s Site) Unit(key string) (*Unit, error) {
	entity := event.Entity{Type: UnitType, Key: key}
	h, err := s.read(entity)
	if err != nil {
		return nil, err
	}
	u := &Unit{Key: key, Fate: FateUnknown, Timeline: h}
	custody := h.of(custodyKinds...)
	for _, r := range (witness{}).inCareOrder(custody) {
		u.Apply(r)
	}
	in := s.inbox(entity, h)
	if len(u.Patients) > 1 {
		in.raise(AlertUnit, "Unit "+key+" is recorded as given to more than one patient", h.of(KindTransfusion),
			func(r *Record) string { return r.Key(PatientType) })
	} else if current := claims(custody); current.differ(whose) {
		in.raise(AlertHolder, "Records disagree on who has unit "+key, current, whose)
	}
	u.Alerts = in.alerts
	return u, nil
}

// claims gives the records that each say where the unit is now. Steps that merely led up to a later one make no
// claim, seen or not: a receipt, and a handover that a transfusion followed.
func claims(custody history) history {
	current := witness{}.current(custody)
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
		u.Group, u.Product = cmp.Or(r.Field("group"), u.Group), cmp.Or(productOf(r), u.Product)
		u.takeExpiry(r.get("expires"))
		if u.Fate != FateUnknown { // a receipt written offline can land after what followed it
			return
		}
	case KindBloodHandover:
		u.OutSince, u.untimed = cmp.Or(u.OutSince, r.At()), u.untimed || r.misfit(atForm) != ""
	case KindBloodReturn:
		u.untimed = u.untimed || r.misfit(atForm) != ""
		if u.OutSince != 0 {
			u.OutSince, u.LongestOut = 0, max(u.LongestOut, r.At()-u.OutSince)
		}
	case KindTransfusion:
		if holder != "" && !slices.Contains(u.Patients, holder) {
			u.Patients = append(u.Patients, holder)
		}
	}
	if fate == FateTransfused || fate != "" && u.Fate != FateTransfused && u.Fate != FateDiscarded {
		u.Fate, u.Holder = fate, holder
	}
}

func (u *Unit) takeExpiry(v gjson.Result) {
	if expires, ok := expiry(v); ok {
		u.Expires, u.UnreadExpires = expires, ""
	} else if written := asWritten(v); written != "" {
		u.Expires, u.UnreadExpires = 0, written
	}
}

func expiry(v gjson.Result) (ms int64, ok bool) {
	ms, _ = moment(v)
	return ms, ms != 0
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
