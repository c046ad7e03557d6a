package truth

import (
	"cmp"
	"encoding/json"
	"slices"
	"strings"
	"testing/synctest"

	"lifeboat/internal/model/event"
)

// A row is what a board says of a patient. Only the documented JSON is read, so any release can be judged.
type row struct {
	Key        string
	Keys       []string
	MergedInto string `json:"merged_into"`
	Stay       string
	Discharged string
	Triage     struct{ Category string }
	Flag       *struct{}
	Place      struct{ Ward, Bed string }
	Allergies  []struct{ Substance string }
	Due        []struct {
		Drug string
		At   int64
	}
	Alerts []struct {
		Kind         string
		Acknowledged bool
		Events       []event.ID
	}
	ToSort []struct {
		Records []event.ID
		Earlier event.ID
		Later   string
	} `json:"to_sort"`
	// OpenAlerts and Hazards take the place of Alerts on the app's board.
	OpenAlerts int `json:"open_alerts"`
	Hazards    []string
}

// A chart is a patient's screen, or the API's answer for them.
type chart struct {
	row
	Orders   []shownOrder
	Timeline []struct {
		ID      event.ID
		Missing bool
	}
	Tasks []struct {
		Kind   string
		Record event.ID
	}
	Complete bool // the app says that it lacks nothing
}

func (c chart) tourniquets() (records []event.ID) {
	for _, task := range c.Tasks {
		if task.Kind == "tourniquet" {
			records = append(records, task.Record)
		}
	}
	return records
}

type shownOrder struct {
	ID           event.ID
	Drug         string
	Stopped      bool
	Due          int
	DueAt        int64 `json:"due_at"`
	DosesUnknown bool  `json:"doses_unknown"`
}

func (r row) survivor() string { return cmp.Or(r.MergedInto, r.Key) }

func (r row) allergies() (substances []string) {
	for _, a := range r.Allergies {
		substances = append(substances, strings.ToLower(a.Substance))
	}
	return asSet(substances)
}

// alerted reports whether an alert of one of some kinds is open.
func (r row) alerted(kinds ...string) bool {
	for _, a := range r.Alerts {
		if !a.Acknowledged && slices.Contains(kinds, a.Kind) {
			return true
		}
	}
	return false
}

// needsSorting reports whether the row asks staff which stay, or which patient, some records belong to.
func (r row) needsSorting() bool { return len(r.ToSort) > 0 || r.alerted("stay", "unsorted") }

func decode[T any](answer []byte) (v T) {
	check(json.Unmarshal(answer, &v))
	return v
}

// open gives a chart as a phone shows it, once the server or a hub has had a moment to complete it.
func (g *game) open(name Writer, band string) chart {
	d := g.devices[name]
	read := func() chart {
		return decode[chart](g.fault.apply(appChart, d.call("chart", fields{"key": band, "lines": 1000})))
	}
	c := read()
	if !c.Complete && !d.cutOff {
		synctest.Wait()
		c = read()
	}
	if d.cutOff && len(g.air.hubs) > 0 {
		d.work() // which asks the hub for the chart
		d.work() // and files its answer
		c = read()
	}
	return c
}

// A board has a ward's rows, under each of their wristbands.
type board map[string][]row

func boardOf(rows []row) board {
	b := board{}
	for _, r := range rows {
		for _, key := range r.Keys {
			b[key] = append(b[key], r)
		}
	}
	return b
}

func (g *game) appBoard(name Writer) board {
	return boardOf(decode[[]row](g.fault.apply(appBoard, g.devices[name].call("board", nil))))
}

func (g *game) apiBoard(ward string) board {
	return boardOf(decode[struct{ Patients []row }](g.fault.apply(apiBoard, g.get("/board?ward="+ward))).Patients)
}

func (g *game) apiChart(band string) chart {
	return decode[struct{ Patient chart }](g.fault.apply(apiChart, g.get("/charts?type=patient&last=0&key="+band))).Patient
}
