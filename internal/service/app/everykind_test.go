//go:build !js

package app

import (
	"archive/zip"
	"bytes"
	"encoding/csv"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/kinds"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/core/server"
	"lifeboat/internal/model/event"
	"lifeboat/internal/service/english"
	"lifeboat/internal/service/export"
)

// ruledSamples has a body for each kind that has no plain form to fill in.
var ruledSamples = map[string]string{
	record.KindRegister:      `{"complaint":"blast"}`,
	record.KindAllergy:       `{"substance":"latex"}`,
	record.KindOrder:         `{"drug":"cefazolin","dose":"1 g","every_h":8}`,
	record.KindDose:          `{"drug":"ketamine","dose":"20 mg"}`,
	record.KindMove:          `{"ward":"A"}`,
	record.KindTask:          `{"task":"other","text":"dressing"}`,
	record.KindTransfusion:   `{"volume_ml":250}`,
	record.KindBloodReceive:  `{"group":"O-","product":"red_cells"}`,
	record.KindBloodHandover: `{"to":"theatre"}`,
	record.KindBloodReturn:   `{"holder":"fridge"}`,
	record.KindBloodDiscard:  `{"reason":"leaking"}`,
	record.KindBloodLabel:    `{"label":"E0336V00"}`,
	record.KindFiling:        `{"records":[]}`,
	record.KindAcknowledge:   `{"alert":"a"}`,
	record.KindForm:          `{"form":"kin","version":"1","title":"Next of kin","item":[{"linkId":"name","text":"Name","answer":[{"valueString":"Huda"}]}]}`,
	record.KindFormColumn:    `{"form":"icu","version":"1","title":"ICU chart","item":[{"linkId":"peep","text":"PEEP","answer":[{"valueDecimal":5}]}]}`,
	record.KindPhoto:         `{"picture":"k","text":"left shin"}`,
}

// notSampled are the kinds that the journey itself writes, and the one that cannot be read without a carer's PIN.
var notSampled = []string{
	record.KindCorrection, record.KindMerge, record.KindSplit, record.KindReferralReceived, record.KindReferred, record.KindRestrictedNote,
}

// filledIn answers each field of a plain form. It also gives the answers that its line must have word for word.
func filledIn(d *kinds.Descriptor) (body string, answers []string) {
	fields := map[string]any{}
	for i, f := range d.Fields {
		switch {
		case f.Label == "":
		case f.Type == kinds.DateTime:
			fields[f.Name] = time.Now().UnixMilli()
		case f.Type == kinds.Boolean:
			fields[f.Name] = true
		case f.Type == kinds.Choice:
			fields[f.Name] = f.Options[0]
		case f.Likely != nil:
			fields[f.Name] = f.Likely.Most - float64(i)/10
			answers = append(answers, fmt.Sprint(fields[f.Name]))
		default:
			fields[f.Name] = fmt.Sprintf("%d units", 1000+i)
			answers = append(answers, fmt.Sprint(fields[f.Name]))
		}
	}
	return asJSON(fields), answers
}

// A traveller is three records of one kind, which are written on a duplicate wristband or on a unit.
// One is kept, one is corrected, and one turns out to be a neighbour's.
type traveller struct {
	*kinds.Descriptor
	body, line         string
	on                 event.Entity
	own, neighbour     string // wristbands
	kept, wrong, stray event.ID
}

func (tr *traveller) onUnit() bool { return tr.on.Type == record.UnitType }

// splits is false of the kinds that only say something of other records, which a split does not move.
func (tr *traveller) splits() bool {
	return !tr.onUnit() && record.Draft(tr.Kind, []byte(tr.body), tr.on).Movable()
}

// fates gives where each record should end up, and whether it is struck.
func (tr *traveller) fates() map[event.ID]string {
	fates := map[event.ID]string{tr.kept: tr.own + " false", tr.wrong: tr.own + " true", tr.stray: tr.own + " false"}
	if tr.splits() {
		fates[tr.stray] = tr.neighbour + " false"
	}
	return fates
}

func travellers(t *testing.T) (all []*traveller) {
	for i, d := range kinds.All {
		tr := &traveller{Descriptor: d, body: ruledSamples[d.Kind], on: patient(fmt.Sprint("D-", i)), own: fmt.Sprint("K-", i), neighbour: fmt.Sprint("N-", i)}
		var answers []string
		switch {
		case slices.Contains(notSampled, d.Kind):
			continue
		case d.Form != nil:
			tr.body, answers = filledIn(d)
		case tr.body == "":
			t.Fatalf("%s has neither a form nor a sample", d.Kind)
		case strings.HasPrefix(d.Kind, "blood_"):
			tr.on, tr.own = unit(fmt.Sprint("WBB-", i)), ""
		}
		draft := record.Draft(d.Kind, []byte(tr.body), tr.on)
		draft.Time = now()
		tr.line = english.Of(clinic.Describe(draft))
		for _, answer := range answers {
			if !strings.Contains(tr.line, answer) || strings.Contains(tr.line, "Check:") || strings.Contains(tr.line, "Not understood") {
				t.Errorf("a %s with %q reads %q", d.Kind, answer, tr.line)
			}
		}
		all = append(all, tr)
	}
	return all
}

func (a offline) writeOn(on event.Entity, kind, body string, also ...event.Entity) event.ID {
	return ask[event.ID](a, "write", fmt.Sprintf(`{"type":%q,"key":%q,"kind":%q,"body":%s,"also":%s}`, on.Type, on.Key, kind, body, asJSON(append([]event.Entity{}, also...))))
}

// linesOn opens a patient's chart or a unit's.
func (a offline) linesOn(chart event.Entity) []*record.Record {
	query := asJSON(Query{Key: chart.Key, Lines: 100})
	if chart.Type == record.UnitType {
		return ask[UnitChart](a, "unit", query).Timeline
	}
	return ask[Chart](a, "chart", query).Timeline
}

// wantFates checks the charts that some reader gives.
func (tr *traveller) wantFates(t *testing.T, reader string, linesOn func(event.Entity) []*record.Record) {
	t.Helper()
	charts := map[string]event.Entity{tr.own: patient(tr.own), tr.neighbour: patient(tr.neighbour)}
	if tr.onUnit() {
		charts = map[string]event.Entity{"": tr.on}
	}
	got := map[event.ID]string{}
	for key, chart := range charts {
		for _, r := range linesOn(chart) {
			if tr.fates()[r.ID] != "" && !r.Missing && r.Kind == tr.Kind {
				got[r.ID] += fmt.Sprint(key, " ", r.Struck)
			}
		}
	}
	if fmt.Sprint(got) != fmt.Sprint(tr.fates()) {
		t.Errorf("%s, %s: got %v, want %v", tr.Kind, reader, got, tr.fates())
	}
}

func TestEveryKindOutlivesCorrectionMergeSplitOutageRebuildReferralAndExport(t *testing.T) {
	inWard(t, func(t *testing.T, w *darkWard) {
		all := travellers(t)
		for _, tr := range all {
			if !tr.onUnit() {
				w.amal.writeOn(patient(tr.own), record.KindRegister, `{"name":"Omar","ward":"A"}`)
				w.amal.writeOn(tr.on, record.KindRegister, `{"ward":"A"}`)
			}
		}
		w.work(10 * time.Second)
		w.loseServer()
		opened := func(chart event.Entity) []*record.Record {
			for range 3 { // a screen is drawn again as it learns of a merge, and only then follows the other wristband
				w.bea.linesOn(chart)
				w.work(time.Second)
			}
			return w.bea.linesOn(chart)
		}
		for _, tr := range all {
			tr.beWrittenAndAmended(w)
			tr.wantFates(t, "a colleague with no server", opened)
		}

		w.replace()
		w.work(time.Minute)
		exports := w.exportAll()
		elsewhere := newOffline(t)
		for _, tr := range all {
			tr.wantFates(t, "a rebuilt server", w.linesOnServer)
			tr.wantFates(t, "a colleague after the rebuild", opened)
			tr.wantExported(t, exports)
			if tr.splits() {
				opened(patient(tr.own))
				tr.wantReferred(t, elsewhere.linesOn(patient(elsewhere.takesIn(w.bea, tr.own))))
			}
		}
	})
}

func (tr *traveller) beWrittenAndAmended(w *darkWard) {
	for _, id := range []*event.ID{&tr.kept, &tr.wrong, &tr.stray} {
		*id = w.amal.writeOn(tr.on, tr.Kind, tr.body)
	}
	w.amal.writeOn(tr.on, record.KindCorrection, fmt.Sprintf(`{"target":"%s"}`, tr.wrong))
	if !tr.onUnit() {
		w.amal.writeOn(tr.on, record.KindMerge, fmt.Sprintf(`{"into":%q}`, tr.own), patient(tr.own))
	}
	if tr.splits() {
		w.amal.linesOn(patient(tr.own))
		w.amal.writeOn(patient(tr.own), record.KindSplit, fmt.Sprintf(`{"into":%q,"records":["%s"]}`, tr.neighbour, tr.stray), patient(tr.neighbour))
	}
}

func (w *darkWard) linesOnServer(chart event.Entity) []*record.Record {
	if chart.Type == record.UnitType {
		return must(w.truth().Timeline(chart))
	}
	return must(w.truth().Patient(chart.Key)).Timeline
}

// wantReferred checks the receiving site's chart. Only the record that was kept may be there.
func (tr *traveller) wantReferred(t *testing.T, received []*record.Record) {
	t.Helper()
	var got []string
	for _, r := range received {
		for id, fate := range map[event.ID]string{tr.kept: "kept", tr.wrong: "wrong", tr.stray: "stray"} {
			origin, line := gjson.GetBytes(r.Body, record.FieldOrigin).Str, english.Of(r.Text)
			opens := r.Kind == record.KindTask && tr.Kind != record.KindTask // as an operation does for its packs
			if named, _, _ := strings.Cut(origin, "/"); opens || !strings.HasSuffix(named, id.String()) || strings.Contains(origin, record.Withdrawn) {
				continue
			}
			got = append(got, fate)
			asWritten := tr.Referral.Travels == kinds.AsWritten
			if asWritten && r.Kind != tr.Kind || tr.Referral.Travels == "" && r.Kind != record.KindReferred ||
				tr.Form != nil && !strings.HasPrefix(line, tr.line) {
				t.Errorf("%s arrives as a %s that reads %q", tr.Kind, r.Kind, line)
			}
		}
	}
	if !slices.Equal(slices.Compact(got), []string{"kept"}) {
		t.Errorf("%s: the referral brought %q", tr.Kind, got)
	}
}

// exportAll gives each export by its format's name. A zip's files are joined.
func (w *darkWard) exportAll() map[string]string {
	var snapshot *server.Snapshot
	w.do(func(srv *server.Server) { snapshot = srv.Snapshot() })
	exports := map[string]string{}
	for _, name := range []string{"jsonl", "archive", "csv", "csv-zip", "fhir", "fhir-zip", "patients"} {
		format, file := must(export.ParseFormat(name)), &bytes.Buffer{}
		format.Scratch = w.t.TempDir()
		must(0, format.Write(file, snapshot, export.Standing{State: "whole", Complete: true}))
		exports[name] = file.String()
		if strings.HasSuffix(name, "-zip") {
			exports[name] = ""
			for _, inner := range must(zip.NewReader(bytes.NewReader(file.Bytes()), int64(file.Len()))).File {
				exports[name] += string(must(io.ReadAll(must(inner.Open()))))
			}
		}
	}
	return exports
}

func (tr *traveller) wantExported(t *testing.T, exports map[string]string) {
	t.Helper()
	rows := must(csv.NewReader(strings.NewReader(strings.TrimPrefix(exports["csv"], "\ufeff"))).ReadAll())
	cell := func(row []string, name string) string { return row[slices.Index(rows[0], name)] }
	for id, fate := range tr.fates() {
		for _, format := range []string{"jsonl", "archive"} {
			if body := gjson.Get(exports[format], fmt.Sprintf(`..#(id=="%s").body`, id)).Raw; !strings.HasPrefix(body, strings.TrimSuffix(tr.body, "}")) { // the app adds its stay
				t.Errorf("%s: %s has the body %s", tr.Kind, format, body)
			}
		}
		row := rows[max(0, slices.IndexFunc(rows, func(row []string) bool { return cell(row, "id") == id.String() }))]
		if got := cell(row, "patient") + " " + cell(row, "struck"); got != fate || !strings.Contains(exports["csv-zip"], exports["csv"]) {
			t.Errorf("%s: the CSV says %q, want %q, and so must its zip", tr.Kind, got, fate)
		}
		for _, format := range []string{"fhir", "fhir-zip"} {
			resource := gjson.Get(exports[format], fmt.Sprintf(`..#(id=="%s")#|#(resourceType!="Provenance")`, id))
			subject := resource.Get("subject.display").Str + resource.Get("patient.display").Str
			if got := fmt.Sprint(subject, " ", strings.Contains(resource.Raw, "entered-in-error")); got != fate || !resource.Exists() {
				t.Errorf("%s: %s says %q, want %q", tr.Kind, format, got, fate)
			}
		}
	}
	if list := exports["patients"]; !tr.onUnit() && !strings.Contains(list, tr.own+",") {
		t.Errorf("%s: the list of patients lacks %s", tr.Kind, tr.own)
	}
}
