package referral

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/stays"
	"lifeboat/internal/clinic/tasks"
	"lifeboat/internal/model/event"
)

// A writer records the difference between a file and the patient's chart.
type writer struct {
	Intake
	submit      func(event.Write) (event.ID, error)
	err         error
	writes      int
	lines       int               // how many of the file's led to a write
	used        map[copyName]bool // those on the chart, and those written since
	withdrawn   map[string]bool   // the originals that the file withdraws
	latestSigns map[fact]bool
	items       map[fact]bool // those that have been taken from this file
	stay        event.ID
	newStay     bool
}

// Write records what is new, in a ward and in a carer's name. If it is cut short, planning again writes the rest.
// A registration that names the file goes first and the cover last, so a chart with only part of it says so (record.CutReferrals).
// An older file has neither, since it only adds to a newer one that is here.
func (in Intake) Write(ward, carer string, submit func(event.Write) (event.ID, error)) error {
	return in.run(ward, carer, submit).err
}

func (in Intake) run(ward, carer string, submit func(event.Write) (event.ID, error)) *writer {
	w := &writer{Intake: in, submit: submit, stay: in.chart.Stay, used: maps.Clone(in.here.origins), withdrawn: map[string]bool{}, items: map[fact]bool{}}
	c := in.contents
	for _, l := range c.History {
		if l.withdraws() {
			w.withdrawn[record.Original(l.Ends)] = true
		}
	}
	if in.newest {
		w.count(func() { w.arrive(ward) })
		w.begin()
	}
	for _, twin := range in.twins {
		body := fields{"into": in.Patient, "by": carer, record.FieldOriginSite: c.Cover.From}
		if twin.Records == 0 {
			body[record.FieldFirst] = true
		}
		w.writeOn(record.KindMerge, body, keyOfChart(twin), in.Patient)
	}
	if in.newest {
		w.pointWearersHere(carer)
	}
	for _, l := range c.History {
		switch picture := c.pictureOf(l); {
		case picture != nil:
			w.count(func() { w.takePicture(l, picture) })
		case l.isOfList():
			w.count(func() { w.takeItem(l) })
		default:
			w.count(func() { w.takeHistory(l) })
		}
	}
	w.latestSigns = c.latestSigns()
	taken := map[fact]bool{}
	for _, l := range c.Current {
		if f := l.fact(); !taken[f] && w.lacks(f) {
			taken[f] = true
			w.count(func() { w.takeCurrent(l) })
		}
	}
	if in.newest {
		w.undoWithdrawals()
		w.writeCover(carer)
	} else {
		w.noteNewDoubts(carer)
	}
	return w
}

// latestSigns gives the sets of vital signs that have some sign's last reading. Together they say how the patient is now.
func (c Contents) latestSigns() map[fact]bool {
	sets, met := map[fact]bool{}, map[string]bool{}
	for _, l := range slices.Backward(c.Current) {
		r := l.draft()
		for _, measure := range record.Measures {
			for _, sign := range measure.Fields {
				if _, read := record.SignOf(sign).In(r); l.Kind == record.KindVitals && !met[sign] && read != record.Absent {
					met[sign], sets[l.fact()] = read == record.Readable, true
				}
			}
		}
	}
	return sets
}

func (w *writer) count(takeLine func()) {
	before := w.writes
	takeLine()
	w.lines += min(w.writes-before, 1)
}

func (w *writer) writeOn(kind string, body fields, keys ...string) (id event.ID) {
	write := event.Write{Kind: kind, Body: bodyOf(body)}
	for _, key := range keys {
		write.Entities = append(write.Entities, event.Entity{Type: record.PatientType, Key: key})
	}
	return w.send(write)
}

// send makes a write, unless one has failed.
func (w *writer) send(write event.Write) (id event.ID) {
	if w.writes++; w.err == nil {
		id, w.err = w.submit(write)
	}
	return id
}

func (w *writer) fail(err error) { w.err = cmp.Or(w.err, err) }

// write puts a record on the patient's chart, in their present stay unless it names another.
func (w *writer) write(kind string, body fields) event.ID {
	if body["stay"] == nil {
		body["stay"] = w.stay
	}
	return w.writeOn(kind, body, w.Patient)
}

// pointWearersHere tells whoever scans one of the patient's wristbands that its allergies may be on another chart.
func (w *writer) pointWearersHere(carer string) {
	points := func(r *record.Record) bool { return tasks.KindOf(r) == tasks.Referral && r.Field("text") == w.Patient }
	open := func(t tasks.Task) bool { return t.Kind == tasks.Referral && t.Text == w.Patient }
	for _, wearer := range w.wearers {
		told := w.chart.InCare() && slices.ContainsFunc(wearer.LastStay.Records.Of(record.KindTask), points)
		if !told && !slices.ContainsFunc(wearer.Open.Recorded, open) {
			body := fields{"task": tasks.Referral, "text": w.Patient, "stay": wearer.Stay, "by": carer, "made": w.Cover.Made}
			if slices.ContainsFunc(w.doubted, func(key string) bool { return hasWristband(wearer, key) }) {
				body[record.FieldMayBe] = []string{w.Patient} // what it shows may since have been corrected
			}
			w.writeOn(record.KindTask, body, wearer.Key)
		}
	}
}

// noteNewDoubts names the charts in dispute that no cover does. A split may have moved the other person since the newest file.
func (w *writer) noteNewDoubts(carer string) {
	for _, key := range w.doubted {
		names := func(r *record.Record) bool { return slices.Contains(texts(r, record.FieldMayBe), key) }
		if !slices.ContainsFunc(w.here.records, names) {
			w.write(record.KindTask, fields{"task": tasks.Referral, "text": key, record.FieldMayBe: []string{key}, "by": carer, "made": w.Cover.Made})
		}
	}
}

// takeHistory closes the tasks that a line closes. Any other line is kept to be read, unless it can be already.
func (w *writer) takeHistory(l Line) {
	original := record.Original(l.Origin)
	counted := slices.ContainsFunc(w.here.facts[fact{original: original, kind: l.Kind}], func(r *record.Record) bool { return !record.OfFile(r.Origin()) })
	if l.isAnswer() && w.here.tookOff(original) && len(w.undone(original)) == 0 {
		return
	}
	if open := w.openTasks(l.closes()); l.Kind == record.KindTask && !counted && len(open) > 0 && w.counts(original) {
		for _, task := range open {
			body := w.asOwn(l)
			body["done"], body[record.FieldOrigin] = task, w.unusedOrigin(l)
			w.write(record.KindTask, body)
		}
		return
	}
	name := copyName{l.Origin, record.KindReferred}
	known := w.used[name] || w.used[copyName{l.Origin, l.Kind}]
	switch {
	case l.withdraws():
		known = known || withdrawer(l.Origin) == w.self || slices.ContainsFunc(w.here.withdrawals[original], func(r *record.Record) bool {
			return withdrawer(r.Origin()) == withdrawer(l.Origin) && w.site.abroad(r.Field(record.FieldEnds)) == l.Ends
		})
	case !record.OfFile(l.Origin):
		known = known || counted || slices.ContainsFunc(w.here.facts[fact{original: original, kind: record.KindReferred}], func(r *record.Record) bool {
			return !record.OfFile(r.Origin()) && r.Field("kind") == l.Kind
		}) || l.Origin != original && len(w.here.facts[l.fact()]) > 0
		known = known || l.Kind == record.KindTask && slices.ContainsFunc(w.here.closings[l.closes()], func(r *record.Record) bool { return w.site.original(r) == original })
	}
	if known || w.elsewhere[original] && !l.withdraws() {
		return
	}
	w.used[name] = true
	body := w.marks(l)
	body["kind"], body["record"], body[record.FieldEnds] = l.Kind, l.Body, w.site.atHome(l.Ends)
	if len(l.Units) > 0 {
		body["units"] = l.Units
	}
	w.write(record.KindReferred, body)
}

// counts reports whether a record is still this patient's, and no site has withdrawn it. A file goes on carrying the closing of a
// task after that, since its sender keeps what it was once sent.
func (w *writer) counts(original string) bool {
	return !w.withdrawn[original] && !w.elsewhere[original] && len(w.here.withdrawals[original]) == len(w.undone(original))
}

// openTasks gives the records that hold a task open.
func (w *writer) openTasks(task fact) (ids []event.ID) {
	for _, r := range w.here.facts[task] {
		if slices.ContainsFunc(w.open, func(t tasks.Task) bool { return t.Record == r.ID && t.Kind == task.part }) {
			ids = append(ids, r.ID)
		}
	}
	return ids
}

// takeCurrent makes a fact count here. Care from before the patient last left is filed in that stay, unless it says how they are now.
func (w *writer) takeCurrent(l Line) {
	body := w.asOwn(l)
	body[record.FieldOrigin] = w.unusedOrigin(l)
	ended := slices.IndexFunc(w.chart.Stays, func(s stays.Summary) bool { return l.At <= s.Left })
	switch {
	case l.Kind == record.KindTriage && ended >= 0 && !w.dead:
		delete(body, "at") // the patient is back with the triage that they left with, and it is this stay's too
	case l.Kind == record.KindTriage:
		for _, r := range w.triages() {
			if name := w.site.abroad(r.Identity()); slices.Contains(l.Saw, name) && r.CareTime() >= l.At {
				l.At = r.CareTime() + 1 // it follows what its author had seen, whatever the two sites' clocks say
				body["at"] = l.At
			}
		}
	case w.latestSigns[l.fact()]:
		body["urgent"] = true // the flag rests on it, so hubs pass it to the whole ward
	case l.Kind == record.KindTask:
		if w.ahead != 0 && l.Site == "" { // a fast clock must not put off what is due
			body["at"] = l.At - w.ahead
			if due, given := l.draft().Moment("due"); given {
				body["due"] = due - w.ahead
			}
		}
	case ended >= 0:
		body["stay"] = w.chart.Stays[ended].ID
	}
	w.write(l.Kind, body)
}

func (w *writer) inPresentStay(r *record.Record) bool {
	has := func(p *clinic.Patient) bool {
		return (p.Discharged == "" || w.dead) && slices.Contains(p.LastStay.Records, r)
	}
	return has(w.chart) || slices.ContainsFunc(w.twins, has)
}

// triages gives those of the present stay.
func (w *writer) triages() record.History {
	if w.newStay {
		return nil
	}
	return w.chart.LastStay.Records.Of(record.KindTriage)
}

// lacks reports whether a fact that counts at the sender should count here, and does not yet.
func (w *writer) lacks(f fact) bool {
	held := w.here.facts[f]
	inForce := func(r *record.Record) bool { return !w.withdrawn[w.site.original(r)] }
	switch {
	case w.elsewhere[f.original], w.older && w.here.originals[f.original]:
		return false
	case len(held) > 0 && !w.here.stands(f), (f.kind == record.KindTask || f.kind == record.KindVitals) && w.here.struck(f): // staff here struck it, perhaps only because the sender had
		return len(w.undone(f.original)) > 0
	case f.kind == record.KindTask:
		return (w.newest || len(held) == 0) && (w.newStay || len(w.openTasks(f)) == 0) && !slices.ContainsFunc(w.here.closings[f], inForce)
	case f.kind == record.KindTriage:
		covers := func(r *record.Record) bool {
			return slices.Contains(held, r) || r.SawElsewhere(f.original) && inForce(r)
		}
		if w.newest {
			return !slices.ContainsFunc(w.triages(), covers)
		}
		return len(held) == 0 && !slices.ContainsFunc(record.History(w.chart.Timeline).Of(record.KindTriage), covers)
	case w.newest && w.latestSigns[f]:
		return w.newStay || !slices.ContainsFunc(held, w.inPresentStay)
	}
	return len(held) == 0
}

// undone gives the sender's earlier withdrawals of a record that its newest file has, and no longer withdraws.
func (w *writer) undone(original string) record.History {
	return slices.DeleteFunc(slices.Clone(w.here.withdrawals[original]), func(r *record.Record) bool {
		_, by, _ := strings.Cut(r.Origin(), record.Withdrawn+"/")
		unknown := by != "" && !slices.Contains(w.contents.Amendments, by) // a third site can bring one ahead of the sender's own file
		return !w.newest || unknown || withdrawer(r.Origin()) != w.contents.sender() || w.endedBySender[w.site.abroad(r.Field(record.FieldEnds))]
	})
}

func (w *writer) undoWithdrawals() {
	met := map[string]bool{}
	for _, l := range w.contents.lines() {
		if original := record.Original(l.Origin); !l.withdraws() && !record.OfFile(l.Origin) && !met[original] {
			met[original] = true
			for _, r := range w.undone(original) {
				w.write(record.KindCorrection, fields{"target": r.ID, record.FieldOriginSite: w.Cover.From})
			}
		}
	}
}

// unusedOrigin numbers a fact that is stated again, so that it is not struck as a repeat. Two phones give it the same number.
func (w *writer) unusedOrigin(l Line) string {
	name := copyName{l.Origin, l.Kind}
	atHome := l.Kind == record.KindVitals && len(w.here.facts[l.fact()]) > 0 // its original may be here
	for n := 2; w.used[name] || atHome && name.origin == l.Origin; n++ {
		name.origin = fmt.Sprintf("%s@%d", l.Origin, n)
	}
	w.used[name] = true
	return name.origin
}

func (w *writer) writeCover(carer string) {
	cover := w.contents.Cover
	cover.Orders = slices.Clone(cover.Orders)
	for i, order := range cover.Orders {
		cover.Orders[i].Course, cover.Orders[i].Delays = w.site.atHome(order.Course), renamed(order.Delays, w.site.atHome)
		cover.Orders[i].Last = w.site.atHome(order.Last)
	}
	text, err := json.Marshal(cover)
	w.err = errors.Join(w.err, err)
	body := fields{record.FieldOrigin: w.contents.coverOrigin(), "by": carer, fieldChartLength: int64(w.contents.ChartLength)}
	body[record.FieldBehind] = w.behind
	if len(w.doubted) > 0 {
		body[record.FieldMayBe] = w.doubted
	}
	if w.same {
		body[fieldSame] = true
	}
	if len(w.apart) > 0 {
		body[fieldDifferent] = w.apart
	}
	body[fieldWristbands], body[record.FieldSaw] = w.contents.everWorn(), w.seenBySender()
	for name, value := range gjson.ParseBytes(text).Map() {
		body[name] = json.RawMessage(value.Raw)
	}
	w.write(record.KindReferralReceived, body)
}

// seenBySender names what bears on the file's offers: the files that its sender had taken in, and the endings of their courses.
func (w *writer) seenBySender() []string {
	seen := []string{}
	for _, l := range w.contents.History {
		ends := func(order Line) bool { return l.Ends != "" && l.Course == order.Course }
		if l.Kind == record.KindReferralReceived || slices.ContainsFunc(w.Cover.Orders, ends) {
			seen = append(seen, w.site.atHome(l.Origin))
		}
	}
	return record.Tail(seen, 4*mostSeen)
}

// marks gives the fields that say where a record came from.
func (w *writer) marks(l Line) fields {
	body := fields{
		record.FieldOrigin: l.Origin, record.FieldOriginSite: cmp.Or(l.Site, w.Cover.From), record.FieldCourse: w.site.atHome(l.Course),
		"at": l.At, "by": l.By, record.FieldRecorder: l.Recorder,
	}
	if l.NoPIN {
		body[record.FieldNoPIN] = true
	}
	var saw []string
	for _, name := range record.Tail(l.Saw, mostSeen) { // one of this site's records may be here both as itself and restated
		saw = appendNew(saw, name, w.site.atHome(name))
		body[record.FieldSaw] = saw
	}
	return body
}

// asOwn gives the body of a line that counts at this site.
func (w *writer) asOwn(l Line) fields {
	body := l.allowedFields()
	delete(body, "stay") // the sender's
	if l.Kind == record.KindTask && body["tests"] != nil {
		body["text"] = withoutTests(l.draft())
	}
	maps.Copy(body, w.marks(l))
	return body
}
