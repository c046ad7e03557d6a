// Package questionnaire reads a site's own forms, which are a subset of FHIR R4's Questionnaire, and has those that come with Lifeboat.
// docs/reference/forms.md lists the subset. Only servers use it: an app is given forms that have been checked.
//
// It keeps these invariants:
//
//  1. A part that would change what a form asks is either kept or refused by name. Only notes about the form are dropped.
//  2. No two different versions of a form have the same name at one site.
//  3. Nothing here is needed to read an answer, which repeats its own questions. See record.Answered.
package questionnaire

import (
	"embed"
	"encoding/json"
	"fmt"
	"sync"
)

// A Questionnaire is one version of a form.
type Questionnaire struct {
	ResourceType string      `json:"resourceType"`
	ID           string      `json:"id"`
	Extension    []Extension `json:"extension,omitempty"`
	URL          string      `json:"url,omitempty"`
	Version      string      `json:"version,omitempty"`
	Title        string      `json:"title"`
	Status       string      `json:"status"`
	Description  string      `json:"description,omitempty"`
	Item         []Item      `json:"item,omitempty"`
}

// The statuses that a stored form has.
const (
	Active  = "active"
	Retired = "retired" // phones no longer offer it
)

// An Item is a question, a group of items, or some text to show.
type Item struct {
	Extension    []Extension `json:"extension,omitempty"`
	LinkID       string      `json:"linkId"`
	Prefix       string      `json:"prefix,omitempty"`
	Text         string      `json:"text"`
	Type         string      `json:"type"`
	Required     bool        `json:"required,omitempty"`
	Repeats      bool        `json:"repeats,omitempty"` // several of a choice's options may be chosen
	MaxLength    int         `json:"maxLength,omitempty"`
	AnswerOption []Value     `json:"answerOption,omitempty"`
	Item         []Item      `json:"item,omitempty"`
}

// A Value has one of its fields.
type Value struct {
	Boolean *bool    `json:"valueBoolean,omitempty"`
	Decimal *float64 `json:"valueDecimal,omitempty"`
	Integer *int32   `json:"valueInteger,omitempty"`
	String  string   `json:"valueString,omitempty"`
	Coding  *Coding  `json:"valueCoding,omitempty"`
}

// A Coding is an option or a unit.
type Coding struct {
	System  string `json:"system,omitempty"`
	Code    string `json:"code,omitempty"`
	Display string `json:"display,omitempty"`
}

// An Extension says something of a form or an item for which FHIR has no field.
type Extension struct {
	URL string `json:"url"`
	Value
}

const hl7 = "http://hl7.org/fhir/StructureDefinition/"

// The extensions that are understood. web/common/questionnaire.js has the same list.
const (
	extGrid    = "urn:lifeboat:1:grid"     // the form is filled in again and again, and shown with a column for each time
	extOnPaper = "urn:lifeboat:1:on-paper" // false keeps the form's answers off the patient's summary
	extCarries = "urn:lifeboat:1:carries"  // the question starts with its answer in the grid's last column
	extUnit    = hl7 + "questionnaire-unit"
	extLeast   = hl7 + "minValue"
	extMost    = hl7 + "maxValue"
)

// Bundle gives some forms as one FHIR file, which Parse reads.
func Bundle(forms []Questionnaire) []byte {
	type entry struct {
		Resource Questionnaire `json:"resource"`
	}
	bundle := struct {
		ResourceType string  `json:"resourceType"`
		Type         string  `json:"type"`
		Entry        []entry `json:"entry,omitempty"`
	}{ResourceType: "Bundle", Type: "collection"}
	for _, form := range forms {
		bundle.Entry = append(bundle.Entry, entry{form})
	}
	file, _ := json.MarshalIndent(bundle, "", "  ") // it has only strings, booleans and finite numbers
	return file
}

//go:embed shipped/*.json
var shippedFiles embed.FS

// Shipped gives the forms that come with Lifeboat, in the order in which the app offers them. They are part of the app's
// own files, and take no room in a roster. Give one a new version whenever you change it.
var Shipped = sync.OnceValue(func() (forms []Questionnaire) {
	entries, _ := shippedFiles.ReadDir("shipped") // it is part of the binary
	for _, entry := range entries {
		file, _ := shippedFiles.ReadFile("shipped/" + entry.Name())
		parsed, err := Parse(file)
		if err != nil {
			panic(fmt.Errorf("shipped/%s: %w", entry.Name(), err))
		}
		forms = append(forms, parsed...)
	}
	return forms
})
