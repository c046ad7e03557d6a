package drugs

import (
	"cmp"
	"slices"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/event"
)

// A Chart is what the drug list needs to know of one patient.
type Chart struct {
	Site      record.Site
	History   record.History
	Chains    []event.Entity // the wristbands whose records were read
	Knowledge record.Knowledge
	// Relatives has the records of the other patients whom a split or an undone merge ties to this one.
	Relatives record.History
	// StayEnd gives the discharge or the death that ended a record's stay, or nil while that stay lasts.
	StayEnd func(*record.Record) *record.Record
	// Unfiled reports whether staff have yet to say which stay a record is in.
	Unfiled func(*record.Record) bool
	// MayHaveEnded says that the last stay has a discharge that was disputed, so its orders may be of two stays.
	MayHaveEnded bool
	// Describe puts a record in one line.
	Describe record.Describer
}

// A List is a patient's orders, doses and allergies, with each dose filed under its order.
type List struct {
	chart           Chart
	table           *Table
	aliases         map[string]*name // what a name stands for on this chart, by its key in the table
	aliased         map[string]*name // the same by each name as it is written, once it has been looked up
	orders          []*order         // in the order of their writing
	infusions       []*order         // those of them that are infusions, and have had a dose
	doses           []*dose          // in the order of their giving
	allergies       []allergy
	byID            map[event.ID]*order // struck orders too, since a dose may name one
	byDrug          map[string][]*order
	struck          map[string][]*order // by drug
	struckAt        map[event.ID]int64  // see strikeTime
	lastCorrection  int64               // when an order was last struck
	byRequest       map[string][]*order // by the id that each has in its own system
	given           map[string][]*dose  // by drug
	counted         map[string][]*dose  // the same by each substance that they count as, once dosesOf is called
	matches         map[*name][]allergy // the allergies that each drug matches, once compared
	contradictions  []contradiction
	misdated        record.History // see Misdated
	routes, amounts agreements
	compared        int
	overflow        bool // there were too many drugs and allergies to compare them all
	// acts has each drug's orders and doses in the order of their writing. Overlooked fills in these two when it is first called.
	acts       map[string]record.History
	drugOfDose map[*record.Record]string
}

// An order is an Order with its records.
type order struct {
	Order
	record      *record.Record
	stop        *record.Record  // the earliest that has stopped it, or nil
	earlier     *order          // the one before it of its course, or nil
	lastSent    string          // the last dose that a referral gave its course
	delays      map[string]bool // as in record.Offer
	name        *name
	doses       []*dose
	unfiled     []*dose        // those that may be its own
	parted      record.History // its record and its latest dose, if that is on another chart
	lastVersion *record.Record // the one that it replaced, if FHIR has sent it again
	restates    *order         // the same, if that had not ended and asked for the same
	sendings    *sendings      // nil unless FHIR has sent it more than once, unchanged
	duplicates  []*order       // the corrected versions that asked for the same
	stops       record.History // the last that staff wrote for it

	superseded      bool // another version of it stands
	orderedAnew     bool // it is dated after the one that it restates
	goesOnElsewhere bool // a newest referral has its course open
}

// A dose is a Dose with its record and its order.
type dose struct {
	Dose
	record *record.Record
	name   *name  // of its drug or, if it gives none, its order's
	order  *order // nil if it has none on this chart
	named  bool   // staff have said which order it is under, or that it is under none
	beside bool   // FHIR reports it as over and done, while its infusion runs

	sortsAs *record.Record // its record or, for a version that came late, the newer one that it goes before
	lag     int64          // how far into its minute it sorts, to follow the doses of that minute that its author had seen
}

// An allergy is an Allergy with its record.
type allergy struct {
	Allergy
	record *record.Record
	name   *name
}

// Fold works out a patient's drug list.
func Fold(c Chart, table *Table) *List {
	l := &List{chart: c, table: table, byID: map[event.ID]*order{}, given: map[string][]*dose{}, matches: map[*name][]allergy{}}
	l.readAllergies()
	l.readAliases()
	l.readOrders()
	l.replaceVersions()
	l.findDuplicates()
	l.endOrders()
	l.readDoses()
	l.readCourses()
	l.adoptParted()
	l.fileDoses()
	for _, o := range l.orders {
		l.schedule(o)
	}
	l.doubtParted()
	l.findContradictions()
	l.doubtUnconfirmed()
	l.markUnknown()
	l.markAllergies()
	return l
}

// byWriting orders records in a way that does not depend on their stamps.
func byWriting(a, b *record.Record) int {
	return cmp.Or(cmp.Compare(a.Written(), b.Written()), a.ID.Compare(b.ID))
}

func (l *List) readAllergies() {
	for _, r := range slices.SortedFunc(slices.Values(l.chart.History.Of(record.KindAllergy, record.KindRegister)), byWriting) {
		for _, a := range Statements(r) {
			if !a.IsDenial() {
				l.allergies = append(l.allergies, allergy{a, r, l.table.name(a.Substance)})
			}
		}
	}
}

func (l *List) newOrder(r *record.Record) *order {
	o := &order{record: r}
	r.Closely(func() { o.Prescription = ReadOrder(r) })
	o.name = l.drug(o.Drug)
	o.Text, o.Unchecked, o.drugKey = o.Summary(), !o.name.identified(), o.name.key
	o.Due, o.DueState = 1, DueNo
	o.earliest = min(r.At(), r.Written(), cmp.Or(r.Entry.Stamped*1000, r.At()))
	return o
}

func (l *List) readOrders() {
	for _, r := range l.chart.History {
		if r.Kind == record.KindOrder && !r.Missing && !r.Stops() {
			l.byID[r.ID] = l.newOrder(r)
			if !r.Struck {
				l.orders = append(l.orders, l.byID[r.ID])
			}
		}
	}
	slices.SortFunc(l.orders, func(a, b *order) int { return byWriting(a.record, b.record) })
	l.byDrug = map[string][]*order{}
	for _, o := range l.orders {
		l.byDrug[o.drugKey] = append(l.byDrug[o.drugKey], o)
	}
}

// endOrders applies the stops, and ends each order with its stay. A stop that is dated ahead gives its order an end.
func (l *List) endOrders() {
	for _, stop := range l.chart.History.Of(record.KindOrder) {
		if o := l.byID[stop.Ref("stop")]; o != nil {
			o.takeStop(stop)
		}
	}
	for _, o := range l.orders {
		for _, stop := range o.stopsOfVersions() {
			o.takeStop(stop)
		}
		if end := l.chart.StayEnd(o.record); end != nil && !o.Stopped {
			o.Stopped, o.stoppedAt = true, end.CareTime()
			o.Lapsed, o.lapsedBy = true, end.ID
		}
	}
}

func (o *order) takeStop(stop *record.Record) {
	at := stop.At()
	o.stops = append(record.Tail(o.stops, record.LeastReach), stop)
	if stop.DatedAhead() {
		o.EndsAt = min(cmp.Or(o.EndsAt, at), at)
		return
	}
	if o.stop == nil || byWriting(stop, o.stop) < 0 {
		o.stop = stop
	}
	o.Stopped, o.stoppedAt = true, min(cmp.Or(o.stoppedAt, at), at)
}

func newDose(r *record.Record) *dose {
	d := &dose{record: r, sortsAs: r}
	r.Closely(func() {
		d.Dose = ReadDose(r)
		d.named = d.Order != event.ID{} || r.Field("order") == NoOrder
	})
	return d
}

func (l *List) readDoses() {
	for _, r := range l.chart.History.Of(record.KindDose) {
		if !r.EnteredInError() {
			d := newDose(r)
			d.lag = l.lagOf(d)
			l.doses = append(l.doses, d)
		}
	}
	slices.SortFunc(l.doses, byGiving)
}

// lagOf weighs a dose against those that have been read before it. The versions of a FHIR dose have an order of their own.
func (l *List) lagOf(d *dose) (lag int64) {
	if d.record.Untimed() || d.record.Field("resourceType") != "" {
		return 0
	}
	for _, seen := range record.Tail(l.doses, record.LeastReach) {
		if l.chart.Knowledge.FollowsInMinute(d.record, seen.record) {
			lag = max(lag, seen.At+seen.lag+1-d.At)
		}
	}
	return min(lag, minute)
}

func byGiving(a, b *dose) int {
	return cmp.Or(cmp.Compare(a.At+a.lag, b.At+b.lag), byWriting(a.sortsAs, b.sortsAs))
}

// asOrdered gives the dose with whatever it leaves out taken from its order.
func (d *dose) asOrdered() Dose {
	full := d.Dose
	if o := d.order; o != nil {
		full.Drug, full.Route = cmp.Or(full.Drug, o.Drug), cmp.Or(full.Route, o.Route)
		if o.Shape != Infusion { // whose amount is the whole bag's
			full.Dose = cmp.Or(full.Dose, o.Dose)
		}
	}
	return full
}

// Orders gives the orders that are not struck, in the order of their writing.
func (l *List) Orders() []Order {
	all := make([]Order, len(l.orders))
	for i, o := range l.orders {
		all[i] = o.Order
	}
	return all
}

// Doses gives the doses that are not struck, in the order of their giving.
func (l *List) Doses() []Dose {
	all := make([]Dose, len(l.doses))
	for i, d := range l.doses {
		all[i] = d.Dose
	}
	return all
}

// OpenOrders gives the records of the orders that are open.
func (l *List) OpenOrders() (open record.History) {
	for _, o := range l.orders {
		if o.Open() {
			open = append(open, o.record)
		}
	}
	return open
}

// A Course is the doses of one drug that were given, in order of time.
type Course struct {
	Drug  string // as the last dose, or its order, names it
	Doses record.History
}

// Courses groups the doses that were given by their drug. A dose whose drug is not known stands alone.
func (l *List) Courses() (all []Course) {
	index := map[string]int{}
	for _, d := range l.doses {
		if !d.Given {
			continue
		}
		key := d.drugKeys()[0]
		if _, met := index[key]; !met || key == "" {
			index[key] = len(all)
			all = append(all, Course{})
		}
		all[index[key]] = Course{Drug: d.asOrdered().Drug, Doses: append(all[index[key]].Doses, d.record)}
	}
	return all
}
