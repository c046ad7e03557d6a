// Package clinic folds history into clinical state: who a patient is, how urgent, where, on what drugs, and who
// holds each blood unit. It knows nothing of sync, reads no clock, and accepts any body.
package clinic

import (
	"time"

	"lifeboat/internal/model/event"
)

// The types of entity that have a clinical state.
const (
	PatientType = "patient"
	UnitType    = "blood_unit"
)

// The kinds of event that the fold understands. docs/records.md lists their fields.
const (
	KindRegister      = "register"
	KindTriage        = "triage"
	KindAllergy       = "allergy"
	KindVitals        = "vitals"
	KindOrder         = "drug_order"
	KindDose          = "drug_dose"
	KindSurgery       = "surgery"
	KindNote          = "note"
	KindMove          = "move"
	KindDischarge     = "discharge"
	KindMerge         = "merge"
	KindSplit         = "split"
	KindTransfusion   = "transfusion"
	KindBloodReceive  = "blood_receive"
	KindBloodHandover = "blood_handover"
	KindBloodReturn   = "blood_return"
	KindBloodDiscard  = "blood_discard"
	KindCorrection    = "correction"
	KindAcknowledge   = "acknowledge"
)

// EssentialKinds are the kinds that a rebuild fetches first, and that phones keep longest.
var EssentialKinds = []string{
	KindRegister, KindTriage, KindAllergy, KindOrder, KindTransfusion,
	KindBloodReceive, KindBloodHandover, KindBloodReturn, KindBloodDiscard,
	KindMerge, KindSplit, KindMove, KindDischarge, KindCorrection,
}

// A Site is what the fold needs from whoever holds the history. Only Read is required.
type Site struct {
	// Read gives an entity's entries in history order, then any writes not yet stamped, with a zero Position.
	// A nil Body is an entry that is known to be missing.
	Read func(event.Entity) ([]event.Entry, error)
	// Kin gives the entities whose chains must be read with one's, as an Index does. Without it, each key stands alone.
	Kin func(event.Entity) []event.Entity
	// Staffed reports whether any phone belongs to a ward. The default is that every ward has one.
	Staffed func(ward string) bool
	// Author names the phone that wrote an event.
	Author func(event.ID) string
	// Ward gives the ward of the phone that wrote an event.
	Ward func(event.ID) string
	// Copied reports whether a phone has been on more than one device. The default is that none has.
	Copied func(event.PhoneID) bool
	// Unheard gives the lower terms that a term's server had not heard of when it opened that. The default is none.
	Unheard func(event.Term) []event.Term
	// WrittenOff is the positions that were given up for lost, though some of their entries may be here.
	WrittenOff event.Spans
	// Cleared gives those of them that can hide no entry of a chain. The default is none.
	Cleared func(event.Entity) event.Spans
	// Sought gives the other positions that may hide an entry of a chain, and that no reachable phone has. The default is none.
	Sought func(event.Entity) event.Spans
	// BootOrder ranks the boots that made the writes which are not yet stamped, the earliest lowest.
	BootOrder func(boot uint64) int
	// Zone is the time zone of the times in sentences. The default is UTC.
	Zone *time.Location
	// DrugClasses is the site's table for warnings of allergy. The default is DefaultDrugClasses.
	DrugClasses string
	// EachLateDose gives every late dose an alert of its own, acknowledged or not. The default keeps them few.
	EachLateDose bool
	// AlertsOfAKind is the most that a chart lists. The default is all.
	AlertsOfAKind int

	allowance *Allowance // set by Within
	charted   *family    // that of the patient whose units are being read
}

func (s Site) author(id event.ID) string {
	if s.Author == nil {
		return ""
	}
	return s.Author(id)
}
