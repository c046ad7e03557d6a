package clinic

import (
	"slices"
	"strings"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/words"
)

// A Triage is how urgent a patient is. The category is empty until the patient has been triaged.
type Triage struct {
	Scheme   string `json:"scheme,omitempty"`
	Category string `json:"category"`
	Time     int64  `json:"time,omitempty"`
	Disputed bool   `json:"disputed,omitempty"` // concurrent triages differ, and this is the most urgent
}

// TriageOf reads a triage event.
func TriageOf(r *record.Record) Triage {
	return Triage{Scheme: r.Field("scheme"), Category: category(r), Time: r.At()}
}

func category(r *record.Record) string { return strings.ToLower(r.Field("category")) }

// urgency ranks a category. A patient with none, or with one that is not known, could be anything, and comes after red.
func urgency(category string) int {
	switch category {
	case "red":
		return 5
	case "yellow":
		return 3
	case "green":
		return 2
	case "grey", "gray":
		return 1
	case "black":
		return 0
	}
	return 4
}

// triages gives those of this stay that have a category.
func (p person) triages() record.History {
	return slices.DeleteFunc(p.ofThisStay(p.Of(record.KindTriage)), func(r *record.Record) bool { return category(r) == "" })
}

// lapsedTriage raises the last triage that was written during the present stay, and is dated after the last but too long before it.
func lapsedTriage(in *record.Inbox, p person) {
	w := p.passage()
	for _, r := range slices.Backward(p.Of(record.KindTriage)) {
		back := w.lastReturn(r.Band())
		if back != nil && category(r) != "" && w.endOf(r) != nil && r.At() > back.discharge.At() && r.Written() > back.arrival.Written() {
			in.Raise(record.AlertStay, "A triage is dated over "+words.Minutes(beforeArrival)+" before this stay began, so it does not count. Triage again",
				record.History{r}, Describe)
			return
		}
	}
}

// triage gives the most urgent of the triages that nobody has knowingly replaced.
func triage(in *record.Inbox, k record.Knowledge, triages record.History) Triage {
	current := k.Current(triages)
	var shown Triage
	for i, r := range current {
		if i == 0 || urgency(category(r)) >= urgency(shown.Category) {
			shown = TriageOf(r)
		}
	}
	shown.Disputed = current.Differ(category)
	if shown.Disputed {
		in.Raise(record.AlertTriage, "Triages disagree", current, category)
	}
	return shown
}
