// Package english puts the engine's phrases into English, for the API, the exports and the commands.
// It reads the catalogue that the app's screens do, so each sentence is written once.
package english

import (
	"errors"
	"reflect"
	"strconv"
	"strings"
	"sync"

	"lifeboat/internal/clinic/words"
	"lifeboat/internal/model/phrase"
	"lifeboat/web/languages"
)

// Of gives a phrase in English.
func Of(p phrase.Phrase) string {
	parts := make([]string, 0, 32)
	for p != "" {
		text, m, rest := p.Cut()
		parts, p = append(parts, text, ofMessage(m)), rest
	}
	return strings.Join(parts, "")
}

// Each gives some phrases in English.
func Each(phrases []phrase.Phrase) []string {
	texts := make([]string, len(phrases))
	for i, p := range phrases {
		texts[i] = Of(p)
	}
	return texts
}

// Error gives one of the engine's refusals in English. Nil stays nil.
func Error(err error) error {
	if err == nil {
		return nil
	}
	return errors.New(Of(phrase.OfError(err)))
}

// fixed has the text of each message that takes no values, by its code. An export words millions of those.
var fixed sync.Map

func ofMessage(m phrase.Message) string {
	switch m.Code {
	case "":
		return ""
	case phrase.TermCode:
		key := string("term." + m.Value("field") + "." + m.Value("value"))
		if text := languages.Builtin(languages.English).Format(key, nil); text != key {
			return text
		}
		return string(m.Value("value"))
	case phrase.CapitalCode:
		return words.Capital(Of(m.Value("value")))
	}
	if text, known := fixed.Load(m.Code); known {
		return text.(string)
	}
	values := map[string]any{}
	for name, value := range m.Values() {
		if name == phrase.Count {
			values[name], _ = strconv.Atoi(string(value)) // it is always a whole number
		} else {
			values[name] = Of(value)
		}
	}
	text := languages.Builtin(languages.English).Format(phrase.Area+m.Code, values)
	if len(values) == 0 {
		fixed.Store(strings.Clone(m.Code), text)
	}
	return text
}

// Fill replaces each phrase that a pointer leads to with its English, so that the value's JSON has sentences and no codes.
// It changes the value in place, so that must not be shared.
func Fill(pointer any) { fill(reflect.ValueOf(pointer)) }

func fill(v reflect.Value) {
	switch v.Kind() {
	case reflect.String:
		if v.Type() == reflect.TypeFor[phrase.Phrase]() {
			v.SetString(Of(phrase.Phrase(v.String())))
		}
	case reflect.Pointer:
		fill(v.Elem())
	case reflect.Slice:
		for i := 0; i < v.Len() && v.Type().Elem().Kind() != reflect.Uint8; i++ {
			fill(v.Index(i))
		}
	case reflect.Struct:
		for _, i := range fieldsInJSON(v.Type()) {
			fill(v.Field(i))
		}
	}
}

// jsonFields remembers what fieldsInJSON has given for each type.
var jsonFields sync.Map

// fieldsInJSON gives the indexes of the fields of a struct that its JSON has.
func fieldsInJSON(t reflect.Type) (indexes []int) {
	if known, ok := jsonFields.Load(t); ok {
		return known.([]int)
	}
	for field := range t.Fields() {
		if field.IsExported() && field.Tag.Get("json") != "-" {
			indexes = append(indexes, field.Index[0])
		}
	}
	jsonFields.Store(t, indexes)
	return indexes
}
