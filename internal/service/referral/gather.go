package referral

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"math"
	"slices"
	"strings"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/drugs"
	"lifeboat/internal/clinic/flowsheet"
	"lifeboat/internal/clinic/identity"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/stays"
	"lifeboat/internal/clinic/tasks"
	"lifeboat/internal/clinic/words"
	"lifeboat/internal/format/restricted"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/phrase"
	"lifeboat/internal/model/trust"
)

// largestLine is the longest body that travels, in bytes. A longer one is a scan or the like.
const largestLine = 256 << 10

// mostSeen is how many records a line names as seen by its author. To leave one out can only raise a needless alert.
const mostSeen = 32

// Gather makes a referral of a chart. The cover says who is sending it, and what they know that the chart lacks.
// Whatever its letter leaves out is taken from the last referral that was recorded in this stay.
func Gather(site clinic.Site, siteKey trust.Key, p *clinic.Patient, cover Cover, pictures Chosen) (Contents, error) {
	if len(p.Stays) == 0 || p.Withdrawn {
		return Contents{}, phrase.Error("referral.nobody", "wristband", p.Key)
	}
	if p.Discharged == stays.OutcomeDied {
		return Contents{}, phrase.Error("referral.died")
	}
	g := gatherer{site: site, id: idOf(siteKey), patient: p, own: map[event.ID]*record.Record{}, current: map[event.ID]bool{}}
	g.Cover, g.Merged, g.ChartLength, g.knowledge = cover, p.Keys, p.Records, record.NewKnowledge(p.Timeline)
	g.Cover.Wristband, g.Cover.Name = cmp.Or(p.MergedInto, p.Key), cmp.Or(p.Name, p.Alias)
	records := g.ownRecords()
	heldBack := func(r *record.Record) bool { return g.doubted[r.ID] }
	if len(p.Rivals) > 0 || slices.ContainsFunc(record.History(p.Timeline).Of(record.KindRegister), heldBack) {
		return Contents{}, phrase.Error("referral.sharedWristband", "wristband", p.Key)
	}
	list, err := site.DrugsOnLeaving(p.Key)
	if err != nil {
		return Contents{}, err
	}
	g.drugs, g.versions, g.orders = list, list.Versions(), map[event.ID]drugs.Order{}
	g.addLetter()
	others, err := relatives(site, p)
	if err != nil {
		return Contents{}, err
	}
	g.addArrival()
	g.addPerson(others)
	g.addAllergies(records)
	g.addTriageAndTasks()
	g.addOrders()
	g.addDoses()
	g.addMeasurements()
	g.addWithdrawals(others)
	g.balanced = map[event.ID]bool{}
	for _, r := range g.ofThisStay() {
		g.balanced[r.ID] = flowsheet.InBalance(r)
	}
	for _, r := range records {
		if !g.current[r.ID] {
			g.History = append(g.History, g.historyLine(r))
		}
	}
	g.addAnswers(records)
	g.addPictures(records, pictures)
	g.addRefusals()
	g.addHazards()
	slices.Sort(g.Cover.Lacks)
	g.Cover.Lacks = slices.Compact(g.Cover.Lacks)
	return g.Contents, nil
}

type gatherer struct {
	Contents
	site      clinic.Site
	id        siteID
	knowledge record.Knowledge
	patient   *clinic.Patient
	drugs     *drugs.List
	orders    map[event.ID]drugs.Order
	versions  []record.History // see drugs.List.Versions
	offered   []drugs.Order
	own       map[event.ID]*record.Record // the records that may travel
	doubted   map[event.ID]bool           // those that may be another patient's
	balanced  map[event.ID]bool           // those that count in this stay's fluid balance
	current   map[event.ID]bool           // those that are in Current, and so not in History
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
		g.lacksIf(alert.Kind == record.AlertTooLarge || alert.Kind == record.AlertLost || alert.Kind == record.AlertCutReferral, LacksRecords)
	}
	g.lacksIf(record.UncheckedUntil(p.Alerts) != 0, LacksRecords)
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

// fieldOneFile marks a Note. Its letter was for one file, and no later one takes it up.
const fieldOneFile = "one_file"

// LetterOf gives the last referral that staff recorded in a patient's latest stay, or the zero Letter.
func LetterOf(p *clinic.Patient) Letter { return letterIn(p.LastStay.Records) }

func letterIn(records record.History) Letter {
	r := slices.DeleteFunc(records.Of(record.KindReferral), func(r *record.Record) bool { return r.Field(fieldOneFile) == "true" }).Last()
	if r == nil {
		return Letter{}
	}
	return Letter{To: r.Field("to"), Reason: r.Field("reason"), Contact: r.Field("contact"), ContactThere: r.Field("contact_there"), Transport: r.Field("transport")}
}

// Note gives the record that says on the sender's own chart that a patient in care has been referred, as the app's form does.
// It is not wanted if the last referral has had no care since, unless the file names another place.
// Its key is the same until the chart has another record.
func Note(p *clinic.Patient, cover Cover) (key string, _ event.Write, wanted bool) {
	last := p.LastStay.Records.Of(record.KindReferral).Last()
	caredFor := func(r *record.Record) bool {
		return stays.ShowsPresence(r) && r.CareTime() > last.CareTime()+record.CloseCare.Milliseconds()
	}
	stands := last != nil && !slices.ContainsFunc(p.LastStay.Records, caredFor)
	if p.Discharged != "" || stands && (cover.To == "" || samePlace(last.Field("to"), cover.To)) {
		return "", event.Write{}, false
	}
	l := cover.Letter
	body := bodyOf(fields{
		"to": l.To, "reason": l.Reason, "transport": l.Transport, "contact": l.Contact, "contact_there": l.ContactThere, "by": cover.Sender, "stay": p.Stay,
		fieldOneFile: true,
	})
	w := event.Write{Entities: []event.Entity{{Type: record.PatientType, Key: cover.Wristband}}, Kind: record.KindReferral, Body: body}
	return fmt.Sprintf("%x", sha256.Sum256(fmt.Appendf(nil, "referred %q %d %s", cover.Wristband, p.Records, body))), w, true
}

// ofThisStay gives the records of the latest stay that may travel.
func (g *gatherer) ofThisStay() record.History {
	return slices.DeleteFunc(slices.Clone(g.patient.LastStay.Records), func(r *record.Record) bool { return g.own[r.ID] == nil })
}

// samePlace reports whether two names are of one hospital, as "City" and "city hospital" are.
func samePlace(a, b string) bool {
	longer, shorter := strings.Fields(words.Fold(a)), strings.Fields(words.Fold(b))
	if len(longer) < len(shorter) {
		longer, shorter = shorter, longer
	}
	return len(shorter) > 0 && slices.Equal(longer[:len(shorter)], shorter)
}

// addLetter fills in what the file's letter leaves out from the staff's own. Of one to another place, it takes only whom to contact here.
func (g *gatherer) addLetter() {
	given, recorded := g.Cover.Letter, letterIn(g.ofThisStay())
	if given.To != "" && recorded.To != "" && !samePlace(given.To, recorded.To) {
		recorded = Letter{Contact: recorded.Contact}
	}
	g.Cover.Letter = Letter{
		To: cmp.Or(given.To, recorded.To), Reason: cmp.Or(given.Reason, recorded.Reason), Transport: cmp.Or(given.Transport, recorded.Transport),
		Contact: cmp.Or(given.Contact, recorded.Contact), ContactThere: cmp.Or(given.ContactThere, recorded.ContactThere),
	}
}

func (g *gatherer) addArrival() {
	p := g.patient
	g.Arrival = Line{Origin: g.id.origin(p.Stay) + record.Arrival, Kind: record.KindRegister, Body: bodyOf(detailsOf(p.Identity))}
	g.Cover.DisputedAge = identity.DisputedAges(p.Timeline, p.Alerts)
	for _, cover := range record.History(p.Timeline).Of(record.KindReferralReceived) {
		for _, key := range append(cover.Get(fieldWristbands).Array(), cover.Get("wristband").Array()...) {
			g.Former = record.Head(appendNew(g.Former, key.Str), mostWristbands)
		}
	}
	for _, r := range g.ofKind(record.KindRegister) {
		g.Arrival.Saw = append(g.Arrival.Saw, cmp.Or(r.Origin(), g.id.origin(r.ID)))
	}
}

// addPerson says whom the file is for, and on which other wristbands they were once registered.
func (g *gatherer) addPerson(relatives []*clinic.Patient) {
	l := g.id.likeness(g.patient, relatives)
	g.Cover.Person, g.Cover.Unregistered, g.Cover.Others = l.self, l.unregistered, record.Tail(l.others, mostWristbands)
	if l.candidates > 1 {
		g.Cover.Person = "" // a guess is not passed on as sure
	}
	own, first := map[event.ID]bool{}, opener(g.patient)
	for _, r := range g.patient.Timeline {
		own[r.ID] = r.Kind == record.KindRegister || r == first
	}
	for _, p := range append(slices.Clone(relatives), g.patient) {
		for _, r := range p.Timeline {
			switch {
			case r.Kind == record.KindSplit && slices.ContainsFunc(r.MovedRecords(), func(id event.ID) bool { return own[id] }):
				from, into := r.Merged()
				g.Former = record.Head(appendNew(g.Former, from, into), mostWristbands)
			case own[r.ID] && r.Refiled != "":
				g.Former = record.Head(appendNew(g.Former, r.WrittenKey(record.PatientType)), mostWristbands)
			case r.Kind == record.KindRegister && p != g.patient && l.struck(g.id.person(r)):
				g.Former = record.Head(appendNew(g.Former, p.Key), mostWristbands)
			}
		}
	}
}

// line gives a record as it was written.
func (g *gatherer) line(r *record.Record) Line {
	by := cmp.Or(r.Field("by"), record.Site(g.site).AuthorOf(r.ID))
	origin := g.id.abroad(r.Identity())
	if record.OfFile(r.Origin()) {
		origin = r.Origin()
	}
	return Line{
		Origin: origin, Kind: r.Kind, At: r.At(), By: by, Recorder: r.Recorder(), NoPIN: r.WithoutPIN(),
		Site: r.Field(record.FieldOriginSite), Units: r.Units(), Body: r.Body,
	}
}

// historyLine is line, but passes on a record that an earlier referral brought as that referral had it.
func (g *gatherer) historyLine(r *record.Record) Line {
	line := g.line(r)
	if inner := r.Referred(); inner != nil {
		line.Kind, line.Units, line.Body = inner.Kind, inner.Units(), inner.Body
		line.Ends, line.Course = g.id.abroad(r.Field(record.FieldEnds)), g.id.abroad(r.Field(record.FieldCourse))
	}
	if r.Kind == record.KindTransfusion {
		line.Body = g.withHazards(r)
	}
	if r.Restated {
		line.Body = withField(line.Body, record.FieldRestated, true)
	}
	if g.balanced[r.ID] && r.Kind != record.KindReferred {
		line.Body = withField(line.Body, record.FieldBalanced, true)
	}
	if order := g.endedBy(r); order != nil {
		line.Ends, line.Course = g.id.original(order), g.id.abroad(g.orders[order.ID].Course())
	} else if opener := g.own[r.Ref("done")]; opener != nil && r.Kind == record.KindTask {
		line.Ends = g.id.original(opener) + "/" + tasks.KindOf(r)
	}
	return line.renameClosed(g.id.abroad)
}

// addCurrent restates a record in Lifeboat's own fields. If one record can give several facts, a suffix tells their origins
// apart. The result is good until the next is added.
func (g *gatherer) addCurrent(r *record.Record, suffix, kind string, at int64, body fields) *Line {
	line := g.line(r)
	if suffix != "" {
		line.Origin = g.id.original(r) + suffix
	}
	line.Kind, line.At, line.Body = kind, at, bodyOf(body)
	g.Current = append(g.Current, line)
	g.current[r.ID] = r.Kind == kind
	return &g.Current[len(g.Current)-1]
}

func (g *gatherer) addAllergies(records record.History) {
	for _, r := range records.Of(record.KindAllergy, record.KindRegister) {
		for _, a := range drugs.Statements(r) {
			suffix, body := "/"+a.Substance, fields{"substance": a.Substance, "reaction": a.Reaction, "severity": a.Severity, "category": a.Category}
			if r.Kind == record.KindAllergy {
				suffix, body["note"] = "", r.Field("note")
			}
			g.addCurrent(r, suffix, record.KindAllergy, r.At(), body)
		}
	}
}

func (g *gatherer) addTriageAndTasks() {
	p := g.patient
	for _, r := range g.ofThisStay().Of(record.KindTriage) {
		if r.At() == p.Triage.Time && stays.Category(r) == p.Triage.Category {
			body := fields{"category": p.Triage.Category, "scheme": p.Triage.Scheme, "note": r.Field("note")}
			g.addCurrent(r, "", record.KindTriage, r.CareTime(), body).Saw = g.seenBy(r, g.ofKind(record.KindTriage))
		}
	}
	for _, task := range p.Open.Recorded {
		body := fields{"task": task.Kind, "text": withTests(task.Tests, task.Text)}
		if len(task.Tests) > 0 {
			body["tests"] = task.Tests
		}
		if !task.ByDefault {
			body["due"] = task.Due
		}
		if r := g.own[task.Record]; r != nil {
			g.addCurrent(r, "/"+task.Kind, record.KindTask, task.Since, body)
		}
	}
}

// addMeasurements dates each as the chart counts it, so that the latest here is the latest at the receiver.
func (g *gatherer) addMeasurements() {
	add := func(r *record.Record, at int64) {
		line := g.line(r)
		line.At = at
		g.Current, g.current[r.ID] = append(g.Current, line), true
	}
	for _, r := range g.ofThisStay() {
		if isMeasurement(r) && r.Kind != record.KindVitals && r.Descriptor().List == nil {
			add(r, r.CareTime())
		}
	}
	first, at := len(g.Current), int64(math.MaxInt64)
	for _, r := range slices.Backward(g.patient.VitalsInOrder) {
		if g.own[r.ID] != nil {
			at = min(r.CareTime(), at-1)
			add(r, at)
		}
	}
	slices.Reverse(g.Current[first:])
}

// ofKind gives the chart's records of a kind, with those that are only there to read.
func (g *gatherer) ofKind(kind string) (found record.History) {
	for _, r := range g.patient.Timeline {
		if r.Kind == kind && !r.Missing || r.Kind == record.KindReferred && r.Field("kind") == kind {
			found = append(found, r)
		}
	}
	return found
}

// seenBy names those of some records that the author of another had seen. A copy says so itself.
func (g *gatherer) seenBy(r *record.Record, among record.History) (names []string) {
	for _, seen := range r.Get(record.FieldSaw).Array() {
		names = appendNew(names, g.id.abroad(seen.Str))
	}
	for _, other := range record.Tail(among, mostSeen) {
		if r.Origin() == "" && (g.knowledge.WroteAfter(r, other) || r.SentFromOutsideAfter(other)) {
			names = appendNew(names, g.id.abroad(other.Identity()))
		}
	}
	return names
}
