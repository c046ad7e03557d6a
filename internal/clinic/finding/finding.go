// Package finding is what a form's check says of a record that is about to be made, and what staff answer.
//
// It keeps these invariants:
//
//  1. No finding refuses a record. Its level says only what staff must do before the record is made.
//  2. An answer is stored in the record that it was given for, so neither is ever held without the other.
//  3. An answer settles a later finding only if that has the same code and the same cause.
package finding

import (
	"slices"
	"strings"

	"lifeboat/internal/model/phrase"
)

// A Level says what a finding asks of staff.
type Level string

// The levels, the gravest first.
const (
	// LevelDanger is a known clash with the chart. Going on needs a reason.
	LevelDanger Level = "danger"
	// LevelQuestion is something that whoever fills in the form can settle. Going on needs one more press.
	LevelQuestion Level = "question"
	// LevelNote needs nothing.
	LevelNote Level = "note"
)

var levels = []Level{LevelDanger, LevelQuestion, LevelNote}

// A Finding is one thing that a check has to say. The zero value says nothing.
type Finding struct {
	// Code is that of the first message in Text, such as "warning.allergic".
	Code  string `json:"code"`
	Level Level  `json:"level"`
	// Cause names what the finding rests on, such as an allergy's record. It is empty if no answer can settle the
	// finding for a later record, as when a dose is early.
	Cause string        `json:"cause,omitempty"`
	Text  phrase.Phrase `json:"text"`
	// Option is an answer that staff may tick, besides going on.
	Option string `json:"option,omitempty"`
}

func at(level Level, text phrase.Phrase) Finding {
	if text == "" {
		return Finding{}
	}
	_, first, _ := text.Cut()
	return Finding{Code: first.Code, Level: level, Text: text}
}

// Danger makes a finding of that level. Like Question and Note, it gives the zero Finding for an empty text.
func Danger(text phrase.Phrase) Finding { return at(LevelDanger, text) }

// Question makes a finding of that level.
func Question(text phrase.Phrase) Finding { return at(LevelQuestion, text) }

// Note makes a finding of that level.
func Note(text phrase.Phrase) Finding { return at(LevelNote, text) }

// Because gives the finding a cause, which changes whenever one of its parts does.
func (f Finding) Because(parts ...string) Finding {
	if f.Text != "" {
		f.Cause = Cause(parts...)
	}
	return f
}

// Cause joins the parts of a cause. A cause begins with the cause of any of its first parts.
func Cause(parts ...string) string { return strings.Join(parts, "|") + "|" }

// LastPart gives the last of a cause's parts.
func LastPart(cause string) string {
	cause = strings.TrimSuffix(cause, "|")
	return cause[strings.LastIndexByte(cause, '|')+1:]
}

// Worded gives the same finding in other words.
func (f Finding) Worded(text phrase.Phrase) Finding {
	f.Text = text
	return f
}

// A List is all that one check has to say.
type List []Finding

// Of lists the findings that say something, each once and the gravest first. The result is never nil, so its JSON is a list.
func Of(findings ...Finding) List {
	all := List{}
	for _, level := range levels {
		for _, f := range findings {
			if f.Level == level && !slices.Contains(all, f) {
				all = append(all, f)
			}
		}
	}
	return all
}

// Questions makes a question of each text.
func Questions(texts ...phrase.Phrase) List {
	all := make(List, len(texts))
	for i, text := range texts {
		all[i] = Question(text)
	}
	return Of(all...)
}

// Texts gives the words of the findings that stop a form, which are all but the notes.
func (l List) Texts() []phrase.Phrase {
	texts := []phrase.Phrase{}
	for _, f := range l {
		if f.Level != LevelNote {
			texts = append(texts, f.Text)
		}
	}
	return texts
}

// Notes gives the words of the others.
func (l List) Notes() []phrase.Phrase {
	texts := []phrase.Phrase{}
	for _, f := range l {
		if f.Level == LevelNote {
			texts = append(texts, f.Text)
		}
	}
	return texts
}
