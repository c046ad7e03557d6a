package referral

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/drugs"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/stays"
	"lifeboat/internal/clinic/tasks"
	"lifeboat/internal/format/restricted"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/phrase"
	"lifeboat/internal/model/trust"
)

// largestLine is the longest body that travels, in bytes. A longer one is a scan or the like.
const largestLine = 256 << 10

// Gather makes a referral of a chart. The cover says who is sending it, and what they know that the chart lacks.
// Whatever its letter leaves out is taken from the last referral that was recorded in this stay.
func Gather(site clinic.Site, siteKey trust.Key, p *clinic.Patient, cover Cover) (Contents, error) {
	if len(p.Stays) == 0 || p.Withdrawn {
		return Contents{}, phrase.Error("referral.nobody", "wristband", p.Key)
	}
	if p.Discharged == stays.OutcomeDied {
		return Contents{}, phrase.Error("referral.died")
	}
	g := gatherer{site: site, siteKey: siteKey, patient: p, own: map[event.ID]*record.Record{}, current: map[event.ID]bool{}}
	g.Cover = cover
	g.Cover.Wristband, g.Cover.Name = cmp.Or(p.MergedInto, p.Key), cmp.Or(p.Name, p.Alias)
	records := g.ownRecords()
	heldBack := func(r *record.Record) bool { return g.doubted[r.ID] }
	if len(p.Rivals) > 0 || slices.ContainsFunc(record.History(p.Timeline).Of(record.KindRegister), heldBack) {
		return Contents{}, phrase.Error("referral.sharedWristband", "wristband", p.Key)
	}
	g.addLetter()
	g.addArrival()
	g.addAllergies(records)
	g.addTriageAndTasks()
	g.addDoses()
	g.addOrders()
	for _, r := range g.ofThisStay() {
		if isMeasurement(r) {
			g.Current, g.current[r.ID] = append(g.Current, g.line(r)), true
		}
	}
	g.addWithdrawals()
	for _, r := range records {
		if !g.current[r.ID] {
			g.History = append(g.History, g.historyLine(r))
		}
	}
	slices.Sort(g.Cover.Lacks)
	g.Cover.Lacks = slices.Compact(g.Cover.Lacks)
	return g.Contents, nil
}

type gatherer struct {
	Contents
	site    clinic.Site
	siteKey trust.Key
	patient *clinic.Patient
	own     map[event.ID]*record.Record // the records that may travel
	doubted map[event.ID]bool           // those that may be another patient's
	current map[event.ID]bool           // those that are in Current, and so not in History
}

// ownRecords gives the records of care that stand, and are surely this patient's alone. Merges, splits, corrections and
// acknowledgements stay behind, since they can name another patient.
func (g *gatherer) ownRecords() (records record.History) {
	p := g.patient
	g.doubted = map[event.ID]bool{}
	for _, unsorted := range p.Unsorted {
		for _, id := range unsorted.Records {
			g.doubted[id] = true
		}
	}
	for _, alert := range p.Alerts {
		g.lacksIf(alert.Kind == record.AlertUnsorted, LacksUnsorted)
		g.lacksIf(alert.Kind == record.AlertTooLarge || alert.Kind == record.AlertLost, LacksRecords)
	}
	another := func(key string) bool { return !slices.Contains(p.Keys, key) }
	for _, r := range p.Timeline {
		switch {
		case r.Struck:
		case restricted.Is(r.WrittenKind()):
			g.lacksIf(true, LacksRestricted)
		case r.Missing:
			g.lacksIf(true, LacksRecords)
		case !r.Movable() && !r.Stops():
		case g.doubted[r.ID] || slices.ContainsFunc(r.PatientKeys(), another):
			g.lacksIf(true, LacksUnsorted)
		case !fitsInsideAnother(r):
			g.lacksIf(true, LacksAttachments)
		default:
			g.lacksIf(r.Field("picture") != "", LacksAttachments)
			g.lacksIf(r.Kind == record.KindReferralReceived && r.Field("complete") != "true", LacksRecords)
			g.own[r.ID] = r
			records = append(records, r)
		}
	}
	return records
}

// fitsInsideAnother reports whether the receiver can keep a record's body as a field of one of its own records.
func fitsInsideAnother(r *record.Record) bool {
	return len(r.Body) <= largestLine && event.Write{Entities: r.Entities, Kind: r.Kind, Body: bodyOf(fields{"record": r.Body})}.Check() == nil
}

func (g *gatherer) lacksIf(holds bool, reason string) {
	if holds {
		g.Cover.Lacks = append(g.Cover.Lacks, reason)
	}
}

// LetterOf gives the last referral that was recorded in a patient's latest stay, or the zero Letter.
func LetterOf(p *clinic.Patient) Letter { return letterIn(p.LastStay.Records) }

func letterIn(records record.History) Letter {
	r := records.Of(record.KindReferral).Last()
	if r == nil {
		return Letter{}
	}
	return Letter{To: r.Field("to"), Reason: r.Field("reason"), Contact: r.Field("contact"), ContactThere: r.Field("contact_there"), Transport: r.Field("transport")}
}

// ofThisStay gives the records of the latest stay that may travel.
func (g *gatherer) ofThisStay() record.History {
	return slices.DeleteFunc(slices.Clone(g.patient.LastStay.Records), func(r *record.Record) bool { return g.own[r.ID] == nil })
}

func (g *gatherer) addLetter() {
	given, recorded := g.Cover.Letter, letterIn(g.ofThisStay())
	g.Cover.Letter = Letter{
		To: cmp.Or(given.To, recorded.To), Reason: cmp.Or(given.Reason, recorded.Reason), Transport: cmp.Or(given.Transport, recorded.Transport),
		Contact: cmp.Or(given.Contact, recorded.Contact), ContactThere: cmp.Or(given.ContactThere, recorded.ContactThere),
	}
}

func (g *gatherer) addArrival() {
	p := g.patient
	g.Arrival = Line{Origin: ownOrigin(g.siteKey, p.Stay) + "/arrival", Kind: record.KindRegister, Body: bodyOf(fields{
		"name": p.Name, "alias": p.Alias, "sex": p.Sex, "age": p.Age, "born": p.Born, "blood_group": p.BloodGroup, "complaint": p.Complaint,
	})}
}

// line gives a record as it was written.
func (g *gatherer) line(r *record.Record) Line {
	by := cmp.Or(r.Field("by"), record.Site(g.site).AuthorOf(r.ID))
	return Line{Origin: originOf(g.siteKey, r), Kind: r.Kind, At: r.At(), By: by, Site: r.Field(record.FieldOriginSite), Units: r.Units(), Body: r.Body}
}

// historyLine is line, but passes on a record that an earlier referral brought as that referral had it.
func (g *gatherer) historyLine(r *record.Record) Line {
	line := g.line(r)
	if inner := r.Referred(); inner != nil {
		line.Kind, line.Units, line.Body = inner.Kind, inner.Units(), inner.Body
	}
	if order := g.own[r.Ref("stop")]; order != nil && r.Stops() {
		line.Ends = originOf(g.siteKey, order)
	} else if opener := g.own[r.Ref("done")]; opener != nil && r.Kind == record.KindTask {
		line.Ends = originOf(g.siteKey, opener) + g.taskSuffix(tasks.KindOf(r))
	}
	return line
}

// addCurrent restates a record in Lifeboat's own fields. If one record gives several facts, or a fact holds for only one
// stay, a suffix tells their origins apart.
func (g *gatherer) addCurrent(id event.ID, suffix, kind string, at int64, body fields) {
	r := g.own[id]
	if r == nil {
		return
	}
	line := g.line(r)
	line.Origin, line.Kind, line.At, line.Body = line.Origin+suffix, kind, at, bodyOf(body)
	g.Current = append(g.Current, line)
	g.current[id] = r.Kind == kind
}

func (g *gatherer) addAllergies(records record.History) {
	for _, r := range records.Of(record.KindAllergy, record.KindRegister) {
		for _, a := range drugs.Statements(r) {
			suffix, body := "/"+a.Substance, fields{"substance": a.Substance, "reaction": a.Reaction, "severity": a.Severity}
			if r.Kind == record.KindAllergy {
				suffix, body["note"] = "", r.Field("note")
			}
			g.addCurrent(r.ID, suffix, record.KindAllergy, r.At(), body)
		}
	}
}

func (g *gatherer) addTriageAndTasks() {
	p, inStay := g.patient, "@"+g.patient.Stay.String()
	for _, r := range g.ofThisStay().Of(record.KindTriage) {
		if r.At() == p.Triage.Time && stays.Category(r) == p.Triage.Category {
			g.addCurrent(r.ID, inStay, record.KindTriage, r.At(), fields{"category": p.Triage.Category, "scheme": p.Triage.Scheme, "note": r.Field("note")})
		}
	}
	for _, task := range p.Open.Recorded {
		body := fields{"task": task.Kind, "text": task.Text}
		if !task.ByDefault {
			body["due"] = task.Due
		}
		g.addCurrent(task.Record, g.taskSuffix(task.Kind), record.KindTask, task.Since, body)
	}
}

// addDoses restates each drug's last dose and all those of the last day, so that the receiver's forms warn of a dose that
// is too soon or too much. An infusion's rate is not a dose.
func (g *gatherer) addDoses() {
	last := map[event.ID]bool{}
	for _, course := range g.patient.Courses {
		last[course.Doses.Last().ID] = true
	}
	orders := map[event.ID]drugs.Order{}
	for _, o := range g.patient.Orders {
		orders[o.ID] = o
	}
	for _, d := range g.patient.Doses {
		o, recent := orders[d.Order], d.At > g.Cover.Made-(24*time.Hour).Milliseconds()
		if r := g.own[d.ID]; r != nil && d.Given && (last[d.ID] || recent) && d.Rate == "" && o.Shape != drugs.Infusion {
			body := fields{"drug": cmp.Or(d.Drug, o.Drug), "dose": cmp.Or(d.Dose, o.Dose), "route": cmp.Or(d.Route, o.Route), "order": drugs.NoOrder, "note": r.Field("note")}
			g.addCurrent(d.ID, "", record.KindDose, d.At, body)
		}
	}
}

// addOrders offers the orders that are open, or were until the patient left.
func (g *gatherer) addOrders() {
	p := g.patient
	for _, o := range p.Orders {
		leftOn := p.LastStay.Discharge != nil && o.LapsedAt(p.LastStay.Discharge.ID)
		ended := o.EndsAt != 0 && o.EndsAt <= g.Cover.Made
		if g.own[o.ID] == nil || o.OnHold || ended || !o.Open() && !leftOn {
			continue
		}
		body := fields{
			"drug": o.Drug, "shape": o.Shape, "dose": o.Dose, "route": o.Route, "every_h": o.EveryH, "min_every_h": o.MinEveryH,
			"max_daily": o.MaxDaily, "indication": o.Indication, "rate": cmp.Or(o.RunningRate, o.Rate), "end": o.EndsAt,
		}
		if o.StartsAt > g.Cover.Made {
			body["start"] = o.StartsAt
		}
		line := g.line(g.own[o.ID])
		line.Body = bodyOf(body)
		g.Cover.Orders = append(g.Cover.Orders, line)
	}
}

func (g *gatherer) taskSuffix(kind string) string { return "/" + kind + "@" + g.patient.Stay.String() }

// addWithdrawals names each record that a correction or a split has taken off the chart, since an earlier file may have
// brought it. Nothing of what it said travels.
func (g *gatherer) addWithdrawals() {
	withdraw := func(origin string) {
		g.History = append(g.History, Line{Origin: origin + "/withdrawn", Kind: record.KindCorrection, Body: bodyOf(fields{}), Ends: origin})
	}
	here := map[event.ID]bool{}
	for _, r := range g.patient.Timeline {
		if here[r.ID] = true; r.Struck && r.Origin() == "" {
			withdraw(ownOrigin(g.siteKey, r.ID))
		}
	}
	for _, id := range slices.SortedFunc(maps.Keys(record.History(g.patient.Timeline).Moves()), event.ID.Compare) {
		if !here[id] {
			withdraw(ownOrigin(g.siteKey, id))
		}
	}
}
