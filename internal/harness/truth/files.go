package truth

import (
	"bytes"
	"encoding/csv"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"lifeboat/internal/core/server"
	"lifeboat/internal/service/export"
)

// judgeFiles holds the daily reports and the exports to the truth, once every story has ended.
func (g *game) judgeFiles() {
	counted, uncounted := g.readReports()
	listed := g.readPatients()
	statuses := g.readFHIR()
	for _, p := range g.stories {
		patients := factsOf(p.recorded)
		if shareABand(patients) {
			continue
		}
		for _, f := range patients {
			p.alerts += len(g.apiChart(f.band).Alerts)
			hearing{g, p, patientsFile, "the file", f}.listed(listed)
			hearing{g, p, fhirFile, "the file", f}.requests(statuses)
			hearing{g, p, dailyReport, "the report", f}.counts(counted, uncounted)
		}
	}
}

// reportCodes are the items of the daily report that are judged.
var reportCodes = map[string]string{"C": "arrival", "36": "home", "38": "left", "39": "transferred", "42": "died"}

// A count is one patient's place in one item of one day's report.
type count struct{ item, day string }

// readReports gives each wristband's counts, and whether any report says that its stays are in doubt.
func (g *game) readReports() (counted map[string][]count, uncounted map[string]bool) {
	type item struct {
		Code, Label string
		Patients    []struct{ Key string }
	}
	counted, uncounted = map[string][]count{}, map[string]bool{}
	for offset := -2; offset <= 4; offset++ { // a wrong clock can date a record outside the story's three days
		day := began.AddDate(0, 0, offset).Format(time.DateOnly)
		report := decode[struct{ Rows, Uncounted []item }](g.fault.apply(dailyReport, g.get("/report?day="+day)))
		for _, r := range report.Rows {
			for _, who := range r.Patients {
				if name := reportCodes[r.Code]; name != "" {
					counted[who.Key] = append(counted[who.Key], count{name, day})
				}
			}
		}
		for _, r := range report.Uncounted {
			for _, who := range r.Patients {
				uncounted[who.Key] = uncounted[who.Key] || mentionsDoubt(r.Label)
			}
		}
	}
	return counted, uncounted
}

// mentionsDoubt tells words about a doubtful stay from others, such as that no diagnosis was ticked.
func mentionsDoubt(words string) bool {
	return strings.Contains(words, "sort") || strings.Contains(words, "disagree")
}

func (h hearing) counts(counted map[string][]count, uncounted map[string]bool) {
	var got, want []string
	note := func(list *[]string, c count) {
		if h.story.mistimed {
			c.day = ""
		}
		*list = append(*list, c.day+" "+c.item)
		slices.Sort(*list)
	}
	doubted := false
	for _, band := range h.truth.bands {
		doubted = doubted || uncounted[band]
		for _, c := range counted[band] {
			note(&got, c)
		}
	}
	for _, s := range h.truth.stays {
		note(&want, count{"arrival", s.arrived.Time().Format(time.DateOnly)})
		if s.outcome != "" {
			note(&want, count{s.outcome, s.left.Time().Format(time.DateOnly)})
		}
	}
	h.same("arrivals and outcomes", strings.Join(got, ", "), strings.Join(want, ", "), doubted)
}

func (g *game) export(format, view string) []byte {
	var snapshot *server.Snapshot
	check(g.host.do(func(s *server.Server) { snapshot = s.Snapshot() }))
	var file bytes.Buffer
	check(must(export.ParseFormat(format)).Write(&file, snapshot, export.Standing{State: "whole", Complete: true}))
	return g.fault.apply(view, file.Bytes())
}

// readPatients gives the cells of the list of patients, by wristband and column.
func (g *game) readPatients() map[string]map[string]string {
	file := bytes.TrimPrefix(g.export("patients", patientsFile), []byte("\ufeff"))
	lines := must(csv.NewReader(bytes.NewReader(file)).ReadAll())
	listed := map[string]map[string]string{}
	for _, line := range lines[1:] {
		cells := map[string]string{}
		for i, column := range lines[0] {
			cells[column] = line[i]
		}
		listed[cells["wristband"]] = cells
	}
	return listed
}

func (h hearing) listed(listed map[string]map[string]string) {
	var rows []map[string]string
	for _, band := range h.truth.bands {
		if cells, found := listed[band]; found {
			rows = append(rows, cells)
		}
	}
	h.weigh("rows", len(rows) == 1, false, len(rows), 1)
	for _, cells := range rows {
		doubted := mentionsDoubt(cells["standing"])
		h.same("outcome", cells["outcome"], h.truth.outcome(), doubted)
		h.same("stays", cells["stays"], strconv.Itoa(len(h.truth.stays)), doubted)
		h.allergies(asSet(strings.FieldsFunc(strings.ToLower(cells["allergies"]), func(r rune) bool { return r == ';' || r == ' ' })), doubted)
		if h.truth.inCare() {
			h.same("ward", cells["ward"], h.truth.ward, doubted)
			h.same("triage", cells["triage"], h.truth.triage, doubted)
		}
	}
}

// readFHIR gives the status of each resource, by its type and id.
func (g *game) readFHIR() map[string]string {
	statuses := map[string]string{}
	for line := range bytes.Lines(g.export("fhir", fhirFile)) {
		resource := decode[struct{ ResourceType, ID, Status string }](line)
		statuses[resource.ResourceType+"/"+resource.ID] = resource.Status
	}
	return statuses
}

// requests weighs the orders that the export tells another system to give.
func (h hearing) requests(statuses map[string]string) {
	for _, a := range h.story.recorded {
		if a.Verb == Order && slices.Contains(h.truth.bands, a.Band) {
			status := statuses[fmt.Sprint("MedicationRequest/", h.story.ids[a.N])]
			open := slices.ContainsFunc(h.truth.orders, func(o orderFacts) bool { return o.N == a.N })
			h.weigh("an order is active", status != "" && (status == "active") == open, status == "unknown", a.What+" "+status, open)
		}
	}
}
