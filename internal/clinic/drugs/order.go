package drugs

import (
	"cmp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tidwall/gjson"

	"lifeboat/internal/clinic/fhir"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/words"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/phrase"
)

// All times in this package are Unix milliseconds, and all spans of time are milliseconds.
const (
	minute = int64(60_000)
	hour   = 60 * minute
	day    = 24 * hour
)

// The shapes of an order.
const (
	Once         = "once"
	Scheduled    = "scheduled"
	AsNeeded     = "as_needed"
	Infusion     = "infusion"
	UnknownShape = "unknown" // its timing could not be read
)

// A Prescription is what an order's record says.
type Prescription struct {
	ID         event.ID `json:"id"`
	Drug       string   `json:"drug"`
	Shape      string   `json:"shape"`
	Dose       string   `json:"dose,omitempty"`
	Route      string   `json:"route,omitempty"`
	EveryH     float64  `json:"every_h,omitempty"`     // of a scheduled order
	MinEveryH  float64  `json:"min_every_h,omitempty"` // the least interval of an as-needed order
	MaxDaily   string   `json:"max_daily,omitempty"`   // the most that may be given in any 24 hours
	Indication string   `json:"indication,omitempty"`
	Rate       string   `json:"rate,omitempty"`
	Remarks    string   `json:"remarks,omitempty"` // what else a FHIR order tells whoever gives it, such as "hold if SBP < 100"
	Time       int64    `json:"time"`              // when it was ordered
	StartsAt   int64    `json:"starts_at"`
	EndsAt     int64    `json:"ends_at,omitempty"` // no dose is due from then on
	// UnreadEvery is the timing of an order of UnknownShape, as it was written.
	UnreadEvery string `json:"unread_every,omitempty"`
	Stopped     bool   `json:"stopped,omitempty"`
	OnHold      bool   `json:"on_hold,omitempty"` // it stands, but is not to be given for now

	unreadFields string // UnreadEvery, with the name of each field
}

// An Order is a prescription, and what has become of it.
type Order struct {
	Prescription
	Text      phrase.Phrase `json:"text"`                // the prescription in words, without its dates
	Lapsed    bool          `json:"lapsed,omitempty"`    // nobody stopped it, but its stay ended
	Completed bool          `json:"completed,omitempty"` // its one dose, or its course's last, is recorded
	Unchecked bool          `json:"unchecked,omitempty"` // its drug is not in the table
	Allergy   string        `json:"allergy,omitempty"`   // the substances of the allergies that it matches
	LastDose  int64         `json:"last_dose,omitempty"` // when its drug was last given, under any order or none
	Withheld  *Dose         `json:"withheld,omitempty"`  // its latest dose, if that was not given
	// Due numbers the next dose, which is that dose's slot. Two nurses who each give it write the same number.
	Due int `json:"due"`
	// DueState is DueYes if a dose is wanted from DueAt on. Otherwise DueAt is zero.
	DueState string `json:"due_state"`
	DueAt    int64  `json:"due_at,omitempty"`
	// DosesUnknown says that it may have a later dose than the chart shows, for the reason in UnknownWhy.
	// ExpectedAt is then when the next dose would be due if it has none.
	DosesUnknown bool   `json:"doses_unknown,omitempty"`
	UnknownWhy   string `json:"unknown_why,omitempty"`
	ExpectedAt   int64  `json:"expected_at,omitempty"`
	// Ask names the first few silent phones that may hold such a dose.
	Ask []string `json:"ask,omitempty"`
	// NotBefore is when the least interval and the daily maximum of an as-needed order next allow a dose.
	NotBefore int64 `json:"not_before,omitempty"`
	// RecentDoses are those of its drug that may still count towards MaxDaily.
	RecentDoses  []Counted `json:"recent_doses,omitempty"`
	RunningSince int64     `json:"running_since,omitempty"` // when an infusion took its present rate; a lapsed one was running as its stay ended
	RunningRate  string    `json:"running_rate,omitempty"`

	drugKey     string
	course      string
	wantedFrom  int64 // see WantedFrom
	ownDoubt    bool  // it is in doubt for a reason that not every order shares
	stoppedAt   int64
	lapsedBy    event.ID // the discharge that ended its stay
	ownDose     int64    // when the last dose under this order was given
	made        int64    // when a phone could first show it
	lastWritten int64    // when its last record was
	madeAway    bool     // it, or the order that it replaced, was written with no server
	inherited   int64    // the lastCare of the order that it replaced, if any
	lead        int64    // how far the last of its records is dated after its stamp
	unstamped   int64    // that record's date, if it has no stamp

	// These say how far the order can be trusted while older doses are missing.
	earliest    int64 // the first of its record's times: of care, of writing and of stamping
	hasUnnamed  bool  // it has a dose that named no order
	lastUnnamed int64 // when its drug was last given by a dose that named no order
}

// Open reports whether more doses may be wanted.
func (o Order) Open() bool { return !o.Stopped && !o.Completed }

// Current reports whether the order belongs on a drug list at a time. One that is past its end does not, unless it
// has a dose that nobody recorded, is an infusion that nobody stopped, or matches an allergy.
func (o Order) Current(now int64) bool {
	return o.Open() && (o.EndsAt == 0 || now < o.EndsAt || o.DueState != DueNo || o.RunningSince != 0 || o.Allergy != "")
}

// LapsedAt reports whether the order was open until a discharge.
func (o Order) LapsedAt(discharge event.ID) bool {
	return o.Lapsed && o.lapsedBy == discharge && (o.EndsAt == 0 || o.EndsAt > o.stoppedAt)
}

// interval is the time that should pass between two doses, or zero if none is ordered.
func (p *Prescription) interval() int64 { return int64(cmp.Or(p.EveryH, p.MinEveryH) * float64(hour)) }

// sameRegimen reports whether two orders of one drug say the same, for times that overlap.
func (p *Prescription) sameRegimen(other *Prescription) bool {
	apart := p.EndsAt != 0 && p.EndsAt <= other.StartsAt || other.EndsAt != 0 && other.EndsAt <= p.StartsAt
	return !apart && p.Shape == other.Shape && p.interval() == other.interval() && compareRoutes(p.Route, other.Route) == agree &&
		compareAmounts(p.Dose, other.Dose) == agree && compareAmounts(p.Rate, other.Rate) == agree
}

// ReadOrder reads an order's record.
func ReadOrder(r *record.Record) Prescription {
	status := r.Field("status")
	p := Prescription{
		ID: r.ID, Drug: DrugOf(r), Dose: AmountOf(r), Route: RouteOf(r), Rate: RateOf(r),
		Time: At(r), StartsAt: At(r),
		Shape: r.Field("shape"), MaxDaily: r.Quantity("max_daily"), Indication: r.Field("indication"), Remarks: r.Field(fhir.Remarks),
		Stopped: slices.Contains([]string{"stopped", "completed", "cancelled", "entered-in-error"}, status) || r.Field("doNotPerform") == "true",
		OnHold:  status == "on-hold" || status == "draft" || status == "unknown" || IntentOf(r) != "",
	}
	p.EveryH = p.readHours("every_h", r.Get("every_h"))
	p.MinEveryH = p.readHours("min_every_h", r.Get("min_every_h"))
	p.readPeriod(r.Get("start"), r.Get("end"), r.Zone)
	if unread := words.Joined("; ", r.Field(fhir.Unread), words.Labelled("coded as", withCodedDrug(r).other)); unread != "" {
		p.UnreadEvery = words.Joined("; ", p.UnreadEvery, unread)
		p.unreadFields = words.Joined(", ", p.unreadFields, "timing "+unread)
	}
	p.settleShape()
	return p
}

// unread notes a part of the timing that was not understood. A part that is absent is not noted.
func (p *Prescription) unread(field string, v gjson.Result) {
	p.unreadFields = words.Joined(", ", p.unreadFields, words.Labelled(field, record.AsWritten(v)))
	p.UnreadEvery = words.Joined("; ", p.UnreadEvery, record.AsWritten(v))
}

func (p *Prescription) readHours(field string, v gjson.Result) float64 {
	const century = 100 * 365 * 24
	hours, ok := record.NumberOf(v)
	if !ok || hours < 0 || hours > century {
		p.unread(field, v)
		return 0
	}
	return hours
}

// readPeriod reads the start and the end. An end that is a date alone includes that day.
func (p *Prescription) readPeriod(start, end gjson.Result, zone *time.Location) {
	if at, ok := record.MomentOf(start, zone); ok {
		p.StartsAt = at
	} else {
		p.unread("start", start)
	}
	at, ok := record.MomentOf(end, zone)
	if ok && len(end.Str) == len(time.DateOnly) && end.Str[4] == '-' {
		at = record.StartOfDay(record.InZone(at, zone).AddDate(0, 0, 1), zone).UnixMilli()
	}
	if ok && at > p.StartsAt {
		p.EndsAt = at
	} else {
		p.unread("end", end)
	}
}

// settleShape gives a shape to an order that states none, and UnknownShape to one whose timing does not suit its shape.
func (p *Prescription) settleShape() {
	switch {
	case p.Shape != "":
	case p.Rate != "" && p.EveryH == 0: // with an interval, it is how fast to give each dose
		p.Shape = Infusion
	case p.MinEveryH > 0 || saysAsNeeded(p.Drug+" "+p.Dose+" "+p.Route):
		p.Shape = AsNeeded
	case p.EveryH > 0:
		p.Shape = Scheduled
	default:
		p.Shape = Once
	}
	if p.Shape == AsNeeded {
		p.MinEveryH, p.EveryH = cmp.Or(p.MinEveryH, p.EveryH), 0
	}
	known := slices.Contains([]string{Once, Scheduled, AsNeeded, Infusion}, p.Shape)
	if !known || (p.Shape == Scheduled) != (p.EveryH > 0) {
		p.UnreadEvery = cmp.Or(p.UnreadEvery, p.Shape)
	}
	if p.UnreadEvery != "" {
		p.Shape = UnknownShape
	}
}

// saysAsNeeded finds the words that staff add to an amount where a form has no field for them.
func saysAsNeeded(text string) bool {
	text = strings.ToLower(text)
	return strings.Contains(text, "prn") || strings.Contains(text, "p.r.n") || strings.Contains(text, "as needed") || strings.Contains(text, "as required")
}

// Summary puts the prescription in words, without its dates.
func (p Prescription) Summary() phrase.Phrase {
	return phrase.Join(" ", p.inWords(), phrase.When(p.Shape == Once, phrase.Say("order.once")), phrase.Bracketed(p.Remarks))
}

// inWords gives words such as "morphine 5 mg IV as needed for pain, at least 4 h apart, at most 30 mg in 24 h".
func (p *Prescription) inWords() phrase.Phrase {
	dosing := phrase.Join(" ", p.Drug, p.Dose, phrase.Term("route", p.Route), phrase.When(p.Rate != p.Dose, phrase.Label("order.rate", p.Rate)),
		phrase.Label("order.every", hoursInWords(p.EveryH)), phrase.When(p.Shape == AsNeeded, phrase.Say("order.asNeeded")), phrase.Label("record.indication", p.Indication))
	return phrase.Join(phrase.Comma, dosing, phrase.Label("order.apart", hoursInWords(p.MinEveryH)), phrase.Label("order.maxDaily", p.MaxDaily))
}

func hoursInWords(hours float64) phrase.Phrase {
	if hours == 0 {
		return ""
	}
	return phrase.Label("time.hours", strconv.FormatFloat(hours, 'g', 6, 64))
}

// DescribeOrder puts an order's record, or a stop's, in one line.
func DescribeOrder(r *record.Record) phrase.Phrase {
	if r.Stops() {
		title := phrase.Say("order.stopped")
		if r.DatedAhead() {
			title = phrase.Label("order.toStop", r.Zoned(r.At()))
		}
		return phrase.Join(phrase.Colon, title, phrase.Join(phrase.Comma, DrugOf(r), r.Field("reason")))
	}
	p := ReadOrder(r)
	line := phrase.Join(" ", p.inWords(), phrase.When(p.StartsAt != p.Time, phrase.Label("order.from", r.Zoned(p.StartsAt))),
		phrase.When(p.EndsAt != 0, phrase.Label("order.until", r.Zoned(p.EndsAt))), phrase.Bracketed(requestStatus(r)))
	unread := cmp.Or(p.unreadFields, words.Labelled("timing", p.UnreadEvery))
	return phrase.Join(". ", phrase.Join(phrase.Colon, phrase.Say("order.title"), line), phrase.Label("record.notUnderstood", unread))
}
