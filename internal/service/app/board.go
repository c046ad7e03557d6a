package app

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/blood"
	"lifeboat/internal/clinic/earlywarning"
	"lifeboat/internal/clinic/identity"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/contain"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
	"lifeboat/internal/service/app/chartcache"
	"lifeboat/internal/storage/store"
)

const (
	boardKey = "board"
	// boardEdition goes up when the boards of earlier releases cannot be trusted, so that they are made afresh.
	boardEdition = 2
)

// storedBoard is a board in its store. It is compressed, since most of it is alerts that say nearly the same.
// Releases up to 0.6.0 stored the board itself.
type storedBoard struct{ Packed []byte }

// A board is the folded state of the ward's patients and of the blood that is in use. It is stored, so that the app
// opens without folding anything.
type board struct {
	Lines map[event.Entity]line
	Ward  string     // the phone's, when the lines were folded
	Basis event.Hash // of all that a fold goes by but the charts; see noticeBasis
	// Unfolded is the charts that had changed since their lines were folded, when it was stored.
	Unfolded []event.Entity

	stale     map[event.Entity]bool           // their charts have changed
	later     map[event.Entity]time.Duration  // and so have these, which are folded so long after it was loaded
	failed    map[event.Entity]bool           // those of them that could not be read at the last try
	loaded    time.Time                       // what has passed since does not change when the phone's clock is set
	caughtUp  time.Time                       // when no line was last stale
	inherited []event.Entity                  // folded before this start, perhaps by a release that folded differently
	observed  map[event.Entity]event.Term     // of the last vital signs that came for a line
	tied      map[event.Entity][]event.Entity // the chains of each chart of several that has been folded, on the board or not
	scores    string                          // the site's table of early warning scores
	// subscribed says that the same chains are in care as when the subscription was last worked out.
	subscribed bool
}

// A line is a patient's or a unit's state, with only the alerts that are still open.
type line struct {
	Patient *clinic.Summary
	Unit    *blood.Unit
	Alerts  []record.Alert
	// Given is the units that a patient's alerts rest on. The server lists one only if it gives an alert there too.
	Given []event.Entity
}

func loadBoard(st store.Store) *board {
	b := &board{}
	if b.read(st) != nil {
		b = &board{Lines: map[event.Entity]line{}}
	}
	b.later = map[event.Entity]time.Duration{}
	b.loaded = time.Now()
	b.failed = map[event.Entity]bool{}
	b.observed = map[event.Entity]event.Term{}
	b.tied = map[event.Entity][]event.Entity{}
	b.stale = map[event.Entity]bool{}
	for _, entity := range b.Unfolded {
		b.stale[entity] = true
	}
	b.inherited = slices.Collect(maps.Keys(b.Lines))
	return b
}

func (b *board) read(st store.Store) error {
	const mostBytes = 64 << 20
	var stored storedBoard
	if err := pack.Load(st, boardKey, &stored); err != nil || stored.Packed == nil {
		return pack.Load(st, boardKey, b)
	}
	encoded, err := pack.Inflate(stored.Packed, mostBytes)
	return cmp.Or(err, pack.DecodeStored(encoded, b))
}

// recheck has one inherited line folded again, if nothing more pressing waits.
func (b *board) recheck() {
	if len(b.stale) == 0 && len(b.inherited) > 0 {
		b.stale[b.inherited[0]] = true
		b.inherited = b.inherited[1:]
	}
}

// overdue reports whether lines have waited so long to be folded that the board must not pass for current.
func (b *board) overdue() bool {
	return len(b.failed) > 0 || len(b.stale) > 0 && since(b.caughtUp) > foldWithin
}

// save gives the number of bytes that it stored.
func (b *board) save(st store.Store) int {
	b.Unfolded = slices.AppendSeq(slices.Collect(maps.Keys(b.stale)), maps.Keys(b.later))
	record := pack.Record(storedBoard{Packed: pack.Deflate(pack.Encode(b))})
	st.Put(boardKey, record)
	return len(record)
}

// A drug's record waits for its line to be folded again by so long for each record of the chart, up to a limit. A long
// stay has the most records and gets the most new ones, so folding each at once would keep a phone busy.
const (
	waitPerRecord = 10 * time.Millisecond
	redrawEvery   = 2 * time.Second // lines that wait are folded together, so that the board is drawn once for them
	longestWait   = 12 * time.Second
	// foldWithin is how long a view may then pass for current while a chart that it rests on waits to be folded.
	foldWithin = listHolds - longestWait
)

// An arrival is how an entry came to its chart.
type arrival int

const (
	unusual arrival = iota // it is the phone's own, or was fetched to catch up, or there is no entry
	synced                 // in the day's routine, with its stamp
	asPost
	stampOfPost // the line has already allowed for it
)

// touch has a line folded again. If the entry is part of the day's routine, that may be put off, or not be needed:
// few lines rest on observations, which are most of what is written.
func (b *board) touch(entity event.Entity, e *event.Entry, came arrival) {
	l := b.Lines[entity]
	if came == unusual || l.Patient == nil {
		b.stale[entity] = true
		return
	}
	wait := min(time.Duration(l.Patient.Records)*waitPerRecord, longestWait)
	switch kind := record.KindOf(e.Kind); {
	case came == stampOfPost && (record.Observation(kind) || kind == record.KindDose || kind == record.KindOrder):
		b.putOff(entity, wait)
	case l.Patient.Discharged != "" || len(l.Patient.ToSort) > 0:
		b.stale[entity] = true
	case record.Observation(kind):
		if !b.takeObservation(entity, e) {
			b.putOff(entity, wait)
		}
	case kind == record.KindDose && len(l.Patient.Chains) == 1 && wait >= redrawEvery && l.Patient.TakeDose(record.NewRecord(e)):
		b.putOff(entity, wait)
	case came == synced && (kind == record.KindOrder || kind == record.KindSurgery):
		b.putOff(entity, wait)
	default:
		b.stale[entity] = true
	}
}

func (b *board) putOff(entity event.Entity, wait time.Duration) {
	if _, waiting := b.later[entity]; !waiting {
		b.later[entity] = (time.Since(b.loaded) + wait).Round(redrawEvery)
	}
}

// takeObservation brings a line's flag and attendants up to date, and reports whether a fold would add nothing to that.
func (b *board) takeObservation(entity event.Entity, e *event.Entry) bool {
	l, stamped := b.Lines[entity], e.Position.Seq != 0
	l.Patient.Attendants.TakeObservation(record.NewRecord(e))
	plain := stamped && !chartcache.Waited(e) && !l.restsOnObservations()
	if record.KindOf(e.Kind) != record.KindVitals {
		return plain
	}
	if stamped && b.observed[entity] != e.Position.Term { // two servers' may be in no known order
		b.observed[entity], plain = e.Position.Term, false
	}
	if _, weight := record.SignOf("weight").In(record.NewRecord(e)); weight != record.Absent { // a maximum dose may go by it
		plain = false
	}
	plain = l.Patient.TakeVitals(record.NewRecord(e), earlywarning.TableOf(b.scores)) && plain
	if plain {
		l.Patient.Open.Observe(record.NewRecord(e))
	}
	return plain
}

// restsOnObservations reports whether one more of them could raise an alert on a patient's line, or settle one. It may
// be another wristband's.
func (l line) restsOnObservations() bool {
	return l.Patient.Missing > 0 || len(l.Patient.Chains) > 1 ||
		slices.ContainsFunc(l.Alerts, func(a record.Alert) bool { return a.Kind == record.AlertOrder || a.Kind == record.AlertClock })
}

// ripen makes stale the lines that have waited long enough.
func (b *board) ripen() {
	for entity, due := range b.later {
		if time.Since(b.loaded) >= due {
			b.stale[entity] = true
			delete(b.later, entity)
		}
	}
}

func (b *board) shows(entity event.Entity) bool {
	_, ok := b.Lines[entity]
	return ok
}

// follows reports whether a chart is folded for the board. A summary is not, since it lacks what would settle its alerts.
func (b *board) follows(entity event.Entity, files *chartcache.Cache) bool {
	return slices.ContainsFunc(b.chainsOf(entity), b.shows) || files.Card(entity).Depth == chartcache.Full
}

func (l line) chains() []event.Entity {
	if l.Unit != nil {
		return l.Unit.Chains
	}
	return l.Patient.Chains
}

// chainsInCare gives a patient's chains, unless they have left.
func (l line) chainsInCare() []event.Entity {
	if l.Patient == nil || !l.Patient.InCare() {
		return nil
	}
	return append([]event.Entity{patient(l.Patient.Key)}, l.Patient.Chains...)
}

// set replaces a patient's line, or any with the zero line, which takes it off the board.
func (b *board) set(entity event.Entity, l line) {
	b.subscribed = b.subscribed && slices.Equal(b.Lines[entity].chainsInCare(), l.chainsInCare())
	if l.Patient == nil {
		delete(b.Lines, entity)
	} else {
		b.Lines[entity] = l
	}
}

func (l line) patientChains() []event.Entity {
	if l.Unit == nil {
		return nil
	}
	return l.Unit.PatientChains
}

// refold folds a chart again, with all that is read with it. If any of that cannot be read, the lines stay as they
// are, and it is tried again later.
func (b *board) refold(site clinic.Site, entity event.Entity, ward string, files *chartcache.Cache) {
	delete(b.stale, entity)
	delete(b.failed, entity)
	if contain.Call(func() error { return b.tryFold(site, entity, ward, files) }) != nil {
		b.failed[entity] = true
		b.later[entity] = time.Since(b.loaded) + redrawEvery
	}
}

func (b *board) tryFold(site clinic.Site, entity event.Entity, ward string, files *chartcache.Cache) error {
	switch record.TypeOf(entity) {
	case record.UnitType:
		units, err := site.Blood().Donation(entity.Key)
		if err != nil {
			return err
		}
		for _, u := range units {
			b.tie(entity, u.Chains)
			delete(b.stale, unit(u.Key))
			for _, r := range u.Timeline { // its patients' hazards may have changed
				if given := patient(r.Key(record.PatientType)); given.Key != "" && files.Card(given).Depth == chartcache.Full {
					b.stale[given] = true
				}
			}
			b.putUnit(u)
		}
	case record.PatientType:
		followed := b.follows(entity, files)
		family, err := site.Family(entity.Key)
		if err != nil {
			return err
		}
		for _, s := range family {
			b.tie(entity, s.Chains)
			b.tie(patient(s.Key), s.Chains)
			if !followed && files.Card(entity).Depth == chartcache.Brief && s.InCare() && s.InWard(ward) {
				files.Follow(entity, now()) // a correction has brought them back, and the server may be gone before its list says so
				followed = true
			}
			if followed && (s.Place.Ward != "" || !b.outlivesChart(s, files)) {
				b.putPatient(s, ward, files)
			}
		}
		relabel(family, files)
		return b.recheckUnits(site, b.tied[entity], files)
	}
	return nil
}

// outlivesChart reports whether a patient's line was folded from records that their chart has since lost to damage.
func (b *board) outlivesChart(s clinic.Summary, files *chartcache.Cache) bool {
	old := b.Lines[patient(s.Key)].Patient
	return old != nil && s.Discharged == "" && s.MergedInto == "" && files.Card(patient(s.Key)).Owed &&
		!slices.ContainsFunc(files.History(patient(s.Key)), func(e event.Entry) bool { return record.KindOf(e.Kind) == record.KindRegister })
}

func (b *board) tie(entity event.Entity, chains []event.Entity) {
	if len(chains) > 1 {
		b.tied[entity] = chains
	}
}

// chainsOf gives the chains that an entity was last folded with.
func (b *board) chainsOf(entity event.Entity) []event.Entity {
	if chains := b.tied[entity]; chains != nil {
		return chains
	}
	return []event.Entity{entity}
}

// recheckUnits folds again the units that were given on some tied wristbands, which may be one patient's or several.
// It makes nothing stale, or the units and the patients would have each other folded for ever.
func (b *board) recheckUnits(site clinic.Site, chains []event.Entity, files *chartcache.Cache) error {
	for _, chain := range chains {
		for _, e := range files.History(chain) {
			if record.KindOf(e.Kind) != record.KindTransfusion {
				continue
			}
			for _, given := range unitsGiven([]*record.Record{record.NewRecord(&e)}) {
				units, err := site.Blood().Donation(given.Key)
				if err != nil {
					return err
				}
				for _, u := range units {
					b.putUnit(u)
				}
			}
		}
	}
	return nil
}

func (b *board) putUnit(u *blood.Unit) {
	entity := unit(u.Key)
	delete(b.Lines, entity)
	if u.SameAs != "" {
		return
	}
	u.Timeline = nil
	u.Alerts = openAlerts(u.Alerts)
	if u.InStock() || len(u.Alerts) > 0 {
		b.Lines[entity] = line{Unit: u, Alerts: u.Alerts}
	}
}

func (b *board) putPatient(s clinic.Summary, ward string, files *chartcache.Cache) {
	entity := patient(s.Key)
	delete(b.stale, entity)
	delete(b.later, entity)
	var l line
	if s.MergedInto == "" {
		s.Alerts = openAlerts(s.Alerts)
		if concerns(s, ward) {
			l = line{Patient: &s, Alerts: s.Alerts, Given: unitsBehindAlerts(s, files)}
		}
	}
	b.set(entity, l)
}

// unitsBehindAlerts gives the charts of the units of each transfusion that one of a patient's alerts names.
func unitsBehindAlerts(s clinic.Summary, files *chartcache.Cache) (units []event.Entity) {
	if len(s.Alerts) == 0 {
		return nil
	}
	isNamed := func(e *event.Entry) bool {
		names := func(a record.Alert) bool { return slices.Contains(a.Events, e.ID) }
		return record.KindOf(e.Kind) == record.KindTransfusion && slices.ContainsFunc(s.Alerts, names)
	}
	for _, chain := range s.Chains {
		if !files.HasFiled(chain, isNamed) {
			continue
		}
		for _, e := range files.ToFold(chain) {
			if !isNamed(&e) {
				continue
			}
			for _, key := range record.NewRecord(&e).Units() {
				units = append(units, files.Kin(unit(key))...)
			}
		}
	}
	return units
}

// namings gives what each of a patient's keys is to be found by.
func namings(s clinic.Summary, family map[string]clinic.Summary) map[string]identity.Naming {
	all := map[string]identity.Naming{}
	for _, key := range s.Keys {
		naming := family[key].Naming
		if len(s.Rivals) > 0 {
			naming.Name = s.Name
		}
		all[key] = naming
	}
	return all
}

// relabel puts a family's cards right from its folded charts.
func relabel(family map[string]clinic.Summary, files *chartcache.Cache) {
	for _, s := range family {
		if s.MergedInto == "" {
			files.Relabel(s, namings(s, family))
		}
	}
}

// concerns reports whether a ward has the patient, has alerts left about them, or may be one of two that claim them.
func concerns(s clinic.Summary, ward string) bool {
	if ward == "" || s.InWard(ward) {
		return s.InCare() || len(s.Alerts) > 0
	}
	return slices.ContainsFunc(s.Alerts, func(a record.Alert) bool { return a.Kind == record.AlertPlace })
}

func openAlerts(alerts []record.Alert) []record.Alert {
	return slices.DeleteFunc(alerts, func(a record.Alert) bool { return a.Acknowledged })
}

// wardBoard gives the ward's patients, most urgent first.
func (a *App) wardBoard() []clinic.Summary {
	var all []clinic.Summary
	for _, l := range a.board.Lines {
		if l.Patient != nil {
			all = append(all, *l.Patient)
		}
	}
	return clinic.Board(all, a.host.Status().Self.Ward)
}

// A Row is a patient as the board's screen needs them. Their alerts, which are most of a summary's bytes, are only counted.
type Row struct {
	clinic.Summary
	OpenAlerts int `json:"open_alerts"`
	// SharesBed says that another patient on the board is recorded in the same bed.
	SharesBed bool `json:"shares_bed,omitempty"`
	// Hazards are the kinds of those that are dangers to the patient, or critical results.
	Hazards []string `json:"hazards,omitempty"`
	// Offered has the drug of each referred order that nobody has continued or declined.
	Offered []string `json:"offered,omitempty"`
}

func (a *App) rows() []Row { return a.boardTop(math.MaxInt).Rows }

// A BoardTop is as much of the board as its screen has been scrolled to.
type BoardTop struct {
	Rows []Row `json:"rows"`
	// ToSort has every patient with a record to file, however far down the board they are.
	ToSort   []Row `json:"to_sort"`
	Patients int   `json:"patients"`
}

func (a *App) boardTop(rows int) BoardTop {
	board := a.wardBoard()
	sharesBed := a.sharesBed(board)
	top := BoardTop{Rows: []Row{}, ToSort: []Row{}, Patients: len(board)}
	for i, s := range board {
		if i < rows {
			top.Rows = append(top.Rows, a.rowOf(s, sharesBed(&s)))
		}
		if len(s.ToSort)+len(s.UnfiledDoses) > 0 {
			top.ToSort = append(top.ToSort, a.rowOf(s, false))
		}
	}
	return top
}

func (a *App) rowOf(s clinic.Summary, sharesBed bool) Row {
	row := Row{Summary: s, OpenAlerts: len(s.Alerts), SharesBed: sharesBed}
	for _, alert := range s.Alerts {
		if (alert.Hazard || alert.Kind == record.AlertCritical) && !slices.Contains(row.Hazards, alert.Kind) {
			row.Hazards = append(row.Hazards, alert.Kind)
		}
	}
	row.Alerts = []record.Alert{}
	row.Brief = a.drugsOnLine(s)
	for _, offer := range s.Open.Offered {
		row.Offered = append(row.Offered, offer.Text)
	}
	return row
}

// units gives the blood that is out of the cold store, and then the stock by group, soonest to expire first.
func (a *App) units() []Bag {
	units := []Bag{}
	for _, l := range a.board.Lines {
		if l.Unit != nil && l.Unit.InStock() {
			units = append(units, a.bag(l.Unit))
		}
	}
	slices.SortFunc(units, func(a, b Bag) int {
		return cmp.Or(cmp.Compare(b.Fate, a.Fate), cmp.Compare(a.Group, b.Group), cmp.Compare(a.Expires, b.Expires), cmp.Compare(a.Key, b.Key))
	})
	return units
}
