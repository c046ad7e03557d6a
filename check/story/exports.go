//go:build unix

package story

import (
	"cmp"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"lifeboat/check/client"
	"lifeboat/check/record"
)

// An amendment is what is written about a drug order, and the FHIR status that docs/reference/formats.md then gives it.
type amendment struct {
	everyH    string      // as JSON
	records   [][2]string // kind and body. Each body takes the id of the record before it.
	elsewhere bool        // they are written on another patient
	status    string
}

var (
	given      = [2]string{"drug_dose", `{"order":%q,"due":1}`}
	withheld   = [2]string{"drug_dose", `{"order":%q,"due":1,"given":false}`}
	stop       = [2]string{"drug_order", `{"stop":%q}`}
	correction = [2]string{"correction", `{"target":%q}`}

	amendments = []amendment{
		{records: [][2]string{given}, status: "completed"},
		{records: [][2]string{withheld}, status: "on-hold"},
		{records: [][2]string{stop}, status: "stopped"},
		{records: [][2]string{correction}, status: "entered-in-error"},
		{records: [][2]string{given, correction}, status: "active"},
		{records: [][2]string{stop, correction}, status: "active"},
		{records: [][2]string{correction, correction}, status: "active"},
		{records: [][2]string{given}, elsewhere: true, status: "active"},
		{records: [][2]string{stop}, elsewhere: true, status: "active"},
		{records: [][2]string{correction}, elsewhere: true, status: "active"},
		{records: [][2]string{given}, everyH: `8`, status: "active"},
		{records: [][2]string{given}, everyH: `"q8h"`, status: "active"},
	}
)

// ordersAreAmended has one nurse order drugs and another amend the orders, with no server. The orders are stamped last.
func (s *site) ordersAreAmended() {
	v := s.servers[0]
	nurses := s.draw(2)
	patient := client.Patient("P-amended")
	s.destroy(v)
	var orders []string
	for _, a := range amendments {
		order := nurses[0].chart(patient, "drug_order", `{"drug":"morphine","every_h":`+cmp.Or(a.everyH, "null")+`}`)
		orders = append(orders, nurses[0].Told(order).ID)
		nurses[1].amend(patient, nurses[0].Told(order).ID, a)
	}
	killPhones(nurses[0])
	s.serve(v)
	must(nurses[1].reaches(nurses[1].chart(patient, "note", `{}`), record.Safe))
	s.work(nurses[0])
	s.settle(false)

	chart := get(v.api.Clinical(s.ctx, patient))
	exported := s.readExports(v)
	for i, a := range amendments {
		id := orders[i]
		at := slices.IndexFunc(chart.Orders, func(o client.Order) bool { return o.ID == id })
		struck := a.status == "entered-in-error"
		onChart := struck == (at < 0) && (struck || chart.Orders[at].Stopped == (a.status == "stopped"))
		s.expect(6, "the chart, CSV and FHIR agree on an amended order", unless(
			onChart && exported.struck[id] == struck && exported.status[id] == a.status,
			"%s, after %+v, is %q in FHIR and struck=%t in CSV, and the chart has %+v", id, a, exported.status[id], exported.struck[id], chart.Orders))
	}
	s.busy()
}

func (p *phone) amend(patient client.Entity, id string, a amendment) {
	if a.elsewhere {
		patient.Key += "-mistaken"
	}
	for _, r := range a.records {
		id = p.Told(p.chart(patient, r[0], fmt.Sprintf(r[1], id))).ID
	}
}

// exports is what CSV and FHIR say of each event.
type exports struct {
	struck map[string]bool
	status map[string]string // of orders
}

// readExports reads a site at rest in every format, and holds each to the history.
func (s *site) readExports(v *server) exports {
	var history, rows, provenances []string
	for _, line := range get(s.lifeboat.Export("export", "--data", v.dir)) {
		history = append(history, line.ID)
	}
	e := exports{map[string]bool{}, map[string]string{}}
	table := get(csv.NewReader(strings.NewReader(s.export(v, "csv"))).ReadAll())
	id := slices.Index(table[0], "id")
	struck := slices.Index(table[0], "struck")
	for _, row := range table[1:] {
		rows = append(rows, row[id])
		e.struck[row[id]] = row[struck] == "true"
	}
	for line := range strings.Lines(s.export(v, "fhir")) {
		var resource struct{ ResourceType, ID, Status string }
		must(json.Unmarshal([]byte(line), &resource))
		switch resource.ResourceType {
		case "Provenance":
			provenances = append(provenances, resource.ID)
		case "MedicationRequest":
			e.status[resource.ID] = resource.Status
		}
	}
	for format, ids := range map[string][]string{"CSV": rows, "FHIR": provenances} {
		s.expect(6, "CSV and FHIR list every event once, in the history's order",
			unless(slices.Equal(ids, history), "%s has %d events, and the history %d", format, len(ids), len(history)))
	}
	return e
}

// export reads one format by the command and by the API. FHIR's first line is left out of the comparison, as it has the time.
func (s *site) export(v *server, format string) string {
	printed := s.run("export", "--data", v.dir, "--format", format)
	reply := get(v.api.Get(s.ctx, "export?format="+format))
	_, byCommand, _ := strings.Cut(printed, "\n")
	_, byAPI, _ := strings.Cut(strings.TrimSpace(string(reply.Body)), "\n")
	s.expect(6, "the command and the API export the same bytes",
		unless(reply.Code == http.StatusOK && byCommand == byAPI, "%s: %d bytes, and %d with code %d", format, len(byCommand), len(byAPI), reply.Code))
	return printed
}
