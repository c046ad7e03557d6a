package record

import (
	"cmp"

	"github.com/tidwall/gjson"

	"lifeboat/internal/model/phrase"
)

// This file reads the answers to a site's own forms. Their items are those of a FHIR QuestionnaireResponse, so each repeats
// its question, and its unit. A record therefore reads by its own version of the form wherever it goes, and needs no other.

// The kinds of record that answer a form.
const (
	KindForm       = "site_form"
	KindFormColumn = "site_form_column" // of a grid, which is filled in many times a day
)

// DeepestAnswer is more groups in groups than any form has.
const DeepestAnswer = 8

// Answered reports whether the record answers a form. Another system may have used the kind's name for something of its own.
func (r *Record) Answered() bool {
	return (r.Kind == KindForm || r.Kind == KindFormColumn) && r.Get("item.0.linkId").Exists()
}

// AnswersInWords gives the form's title, and each question that was answered.
func (r *Record) AnswersInWords() phrase.Phrase {
	return phrase.Join(". ", formWords(r.Field("title", "form")), r.itemsInWords(r.Get("item"), DeepestAnswer))
}

// formWords is in the reader's language if a catalogue has the same words, as it has for each shipped form.
func formWords(text string) phrase.Phrase { return phrase.Term("form", text) }

func (r *Record) itemsInWords(items gjson.Result, depth int) phrase.Phrase {
	if depth == 0 {
		return phrase.Plain(AsWritten(items))
	}
	var parts []phrase.Phrase
	for _, item := range items.Array() {
		own := phrase.Join(phrase.Colon, formWords(item.Get("text").String()), phrase.Join(" ", r.answerTo(item), unitOf(item)))
		parts = append(parts, phrase.Join(" ", own, phrase.Bracketed(r.itemsInWords(item.Get("item"), depth-1))))
	}
	return phrase.List(phrase.Semicolon, parts)
}

// A Cell is one answer in a grid. Its Question has its groups and its unit, so a version that changes those has a row of its own.
type Cell struct {
	Question phrase.Phrase `json:"question"`
	Answer   phrase.Phrase `json:"answer"`
}

// Cells gives each answer.
func (r *Record) Cells() []Cell { return r.cellsOf(r.Get("item"), "", DeepestAnswer) }

func (r *Record) cellsOf(items gjson.Result, group phrase.Phrase, depth int) (cells []Cell) {
	if depth == 0 {
		return nil
	}
	for _, item := range items.Array() {
		question := phrase.Join(phrase.Colon, group, formWords(item.Get("text").String()))
		if answer := r.answerTo(item); answer != "" {
			cells = append(cells, Cell{Question: phrase.Join(" ", question, phrase.Bracketed(unitOf(item))), Answer: answer})
		}
		cells = append(cells, r.cellsOf(item.Get("item"), question, depth-1)...)
	}
	return cells
}

func unitOf(item gjson.Result) phrase.Phrase { return formWords(item.Get("unit").String()) }

func (r *Record) answerTo(item gjson.Result) phrase.Phrase {
	var all []phrase.Phrase
	for _, answer := range item.Get("answer").Array() {
		value := answer.Get("value*")
		switch at, isTime := MomentOf(answer.Get("valueDateTime"), r.Zone); {
		case isTime:
			all = append(all, r.Zoned(at))
		case value.IsBool():
			all = append(all, phrase.Term("answer", value.Raw))
		case item.Get("type").Str == "choice":
			all = append(all, formWords(AnswerText(value)))
		default:
			all = append(all, phrase.Plain(AnswerText(value)))
		}
	}
	return phrase.List(phrase.Comma, all)
}

// AnswerText gives a plain value, the words of a coding, or the number of a quantity, whose unit is its item's.
func AnswerText(value gjson.Result) string {
	if value.Type != gjson.JSON {
		return Text(value)
	}
	return cmp.Or(Text(value.Get("display")), Text(value.Get("value")), Text(value.Get("code")), AsWritten(value))
}
