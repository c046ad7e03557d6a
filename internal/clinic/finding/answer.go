package finding

import (
	"bytes"
	"slices"
	"strings"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/phrase"
)

// Field is where a record's body lists its answers.
const Field = "answers"

// An Answer is what the author of a record said to one of its form's findings.
type Answer struct {
	Code  string
	Level Level
	Cause string
	// Text is the reason for going on despite a danger, or a question's Option if that was ticked.
	Text   string
	Record *record.Record
}

// Answers are those of some records.
type Answers []Answer

// AnswersIn gives the answers of those records that stand. A danger that has no reason was not answered.
func AnswersIn(records ...*record.Record) (all Answers) {
	for _, r := range records {
		if r.Stands() {
			all = append(all, AnswersOnceIn(r)...)
		}
	}
	return all
}

// AnswersOnceIn gives a record's answers, even if it has been struck since.
func AnswersOnceIn(r *record.Record) (all Answers) {
	if !bytes.Contains(r.Body, []byte(Field)) {
		return nil
	}
	for _, item := range record.Head(r.Get(Field).Array(), record.LeastReach) {
		a := Answer{item.Get("code").Str, Level(item.Get("level").Str), item.Get("cause").Str, strings.TrimSpace(item.Get("answer").Str), r}
		if a.Level != LevelDanger || a.Text != "" {
			all = append(all, a)
		}
	}
	return all
}

// To gives the last answer that settles a finding.
func (all Answers) To(f Finding) (Answer, bool) {
	for _, a := range slices.Backward(all) {
		if f.Cause != "" && a.Code == f.Code && a.Cause == f.Cause && a.Level == f.Level {
			return a, true
		}
	}
	return Answer{}, false
}

// Ticked reports whether an option was ticked on any finding whose cause begins with one.
func (all Answers) Ticked(option, cause string) bool {
	return slices.ContainsFunc(all, func(a Answer) bool {
		return a.Level == LevelQuestion && a.Text == option && strings.HasPrefix(a.Cause, cause)
	})
}

// Settle drops the questions that have been answered, and makes a note of each danger that has.
func (all Answers) Settle(findings ...Finding) (left List) {
	for _, f := range findings {
		switch a, answered := all.To(f); {
		case !answered:
			left = append(left, f)
		case f.Level == LevelDanger:
			left = append(left, f.Decided(a.Decision()))
		}
	}
	return left
}

// Decision gives the answer to a danger as a decision about its hazard.
func (a Answer) Decision() *record.Decision {
	return &record.Decision{By: a.Record.Field("by"), Text: a.Text, Time: a.Record.Written()}
}

// Decided makes a note of a danger that somebody has decided about.
func (f Finding) Decided(d *record.Decision) Finding {
	f.Level = LevelNote
	return f.Worded(phrase.Join(" ", f.Text, phrase.Label("record.reasonGiven", phrase.Join(" ", d.Text, phrase.Bracketed(d.By)))))
}

// Reasons says why a record was made despite a danger. It is empty for any other record.
func Reasons(r *record.Record) phrase.Phrase {
	var reasons []string
	for _, a := range AnswersIn(r) {
		if a.Level == LevelDanger && !slices.Contains(reasons, a.Text) {
			reasons = append(reasons, a.Text)
		}
	}
	return phrase.Label("record.despiteDanger", phrase.List(phrase.Semicolon, reasons))
}
