package stays

import (
	"slices"
	"strings"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/phrase"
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
	return Triage{Scheme: r.Field("scheme"), Category: Category(r), Time: r.At()}
}

// Category reads a triage's category.
func Category(r *record.Record) string { return strings.ToLower(r.Field("category")) }

// Urgency ranks a category. A patient with none, or with one that is not known, could be anything, and comes after red.
func Urgency(category string) int {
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

// Triages gives those of the latest stay that have a category.
func (c *Chart) Triages() record.History {
	return slices.DeleteFunc(c.Last().Records.Of(record.KindTriage), func(r *record.Record) bool { return Category(r) == "" || !c.isCurrent(r) })
}

// Triage gives the most urgent of the triages that nobody has knowingly replaced.
func (c *Chart) Triage(in *record.Inbox) Triage {
	current := c.Current(c.Triages())
	var shown Triage
	for i, r := range current {
		if i == 0 || Urgency(Category(r)) >= Urgency(shown.Category) {
			shown = TriageOf(r)
		}
	}
	shown.Disputed = current.Differ(Category)
	if shown.Disputed {
		in.Raise(record.AlertTriage, phrase.Say("alert.triage"), current, func(r *record.Record) phrase.Phrase { return phrase.Term("category", Category(r)) })
	}
	return shown
}
