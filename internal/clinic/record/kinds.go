package record

import "lifeboat/internal/clinic/kinds"

// The types of entity that have a clinical state.
const (
	PatientType = "patient"
	UnitType    = "blood_unit"
)

// The kinds of record that some rule names. Package kinds defines each of them.
const (
	KindRegister       = "register"
	KindTriage         = "triage"
	KindAllergy        = "allergy"
	KindVitals         = "vitals"
	KindOrder          = "drug_order"
	KindDose           = "drug_dose"
	KindSurgery        = "surgery"
	KindNote           = "note"
	KindRestrictedNote = "restricted_note"
	KindMove           = "move"
	KindDischarge      = "discharge"
	KindMerge          = "merge"
	KindSplit          = "split"
	KindTransfusion    = "transfusion"
	KindBloodReceive   = "blood_receive"
	KindBloodHandover  = "blood_handover"
	KindBloodReturn    = "blood_return"
	KindBloodDiscard   = "blood_discard"
	KindCorrection     = "correction"
	KindAcknowledge    = "acknowledge"
	KindFiling         = "filing"
	KindTask           = "task"

	KindReferral         = "referral"          // sends the patient to another site
	KindReferralReceived = "referral_received" // is the cover of a referral that was taken in
	KindReferred         = "referred"          // holds one of that site's records, and counts for nothing here
)

// KindFluids is a record of the fluid that has gone in and come out since the last such record.
const KindFluids = "fluid_balance"

// KindBloodLabel is on the chart of a site's own number for a bag. It says that the number was used with a code, as its "label".
const KindBloodLabel = "blood_label"

// KindLabs is a record of the results from one sample. Each is text with its unit, since units differ between laboratories.
const KindLabs = "lab_panel"

// EssentialKinds are the kinds that a rebuild fetches first, and that phones keep longest.
var EssentialKinds = kinds.Where(func(d *kinds.Descriptor) bool { return d.Keep == kinds.Essential })

// DescriptorOf gives the descriptor of a kind, however that is spelt.
func DescriptorOf(kind string) *kinds.Descriptor { return kinds.Of(KindOf(kind)) }

// Observation reports whether a kind is one of those that make up most of a chart and that soon stop mattering.
func Observation(kind string) bool { return DescriptorOf(kind).Keep == kinds.Recent }

// CustodyKinds are the records that say where a unit is.
var CustodyKinds = []string{KindBloodReceive, KindBloodHandover, KindBloodReturn, KindBloodDiscard, KindTransfusion}
