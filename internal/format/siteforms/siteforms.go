// Package siteforms keeps a site's own forms in its settings, so that they reach every phone and outlive the server.
//
// Each version of a form is compressed into a setting of its own: form/ID/1, form/ID/2, and so on. One more, form/ID/in-force,
// has the number of the version in force, since the highest may be from a server that an operator had not heard from.
// The package does not look inside a form. Package questionnaire does, on the server, and the app's screens draw it.
//
// Invariants:
//   - Two servers that each change a different form lose neither. If both change the same one, that is a clash of acts.
//   - Together they take about Budget bytes at most.
package siteforms

import (
	"cmp"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/pack"
)

// Prefix begins the name of each form's setting.
const Prefix = "form/"

const inForce = "/in-force"

// Budget is room for about a hundred versions of a form of ten questions. It is small because every phone keeps the whole
// roster, and sends it to a new server before anything else.
const Budget = 64 << 10

// Largest is the most bytes that one form has before it is compressed.
const Largest = 256 << 10

// A Shelf is what Roster.SettingsUnder gives for the Prefix.
type Shelf map[string]string

// A Version is one form as it was at some time.
type Version struct {
	ID     string
	Number int // counts the changes to that form, from 1
	JSON   json.RawMessage
}

// Versions gives every one that can be read, by form and then from the oldest.
func (s Shelf) Versions() (all []Version) {
	for name, value := range s {
		packed, _ := base64.StdEncoding.DecodeString(value) // if that fails, so does the next line
		if plain, err := pack.Inflate(packed, Largest); err == nil && json.Valid(plain) {
			id, number := readName(name)
			all = append(all, Version{ID: id, Number: number, JSON: plain})
		}
	}
	slices.SortFunc(all, func(a, b Version) int { return cmp.Or(strings.Compare(a.ID, b.ID), a.Number-b.Number) })
	return all
}

func readName(name string) (id string, number int) {
	id, digits, _ := strings.Cut(name, "/")
	number, _ = strconv.Atoi(digits)
	return id, number
}

// Last is the number of a form's last version, or zero if it has none.
func (s Shelf) Last(form string) (last int) {
	for name := range s {
		if id, number := readName(name); id == form {
			last = max(last, number)
		}
	}
	return last
}

// InForce is the number of a form's version in force, or zero if that is none of the site's own.
func (s Shelf) InForce(form string) int {
	chosen := s[form+inForce]
	if number, err := strconv.Atoi(chosen); err == nil && (number == 0 || s[form+"/"+chosen] != "") {
		return number
	}
	return s.Last(form) // releases up to 0.8.0 did not say
}

// PutInForce gives the setting that does so for a version of a form.
func PutInForce(form string, number int) roster.Setting {
	return roster.Setting{Name: Prefix + form + inForce, Value: strconv.Itoa(number)}
}

// Latest gives the version in force of each form.
func (s Shelf) Latest() []json.RawMessage {
	chosen := Shelf{}
	for name, value := range s {
		if id, number := readName(name); number > 0 && number == s.InForce(id) {
			chosen[name] = value
		}
	}
	latest := []json.RawMessage{}
	for _, v := range chosen.Versions() {
		latest = append(latest, v.JSON)
	}
	return latest
}

// Size is how many bytes all the versions take.
func (s Shelf) Size() (bytes int) {
	for _, value := range s {
		bytes += len(value)
	}
	return bytes
}

// Setting gives the one that stores a version.
func (v Version) Setting() (roster.Setting, error) {
	value := base64.StdEncoding.EncodeToString(pack.Deflate(v.JSON))
	if len(v.JSON) > Largest || len(value) > roster.MaxSetting {
		return roster.Setting{}, fmt.Errorf("the form %s is too long; divide it in two", v.ID)
	}
	return roster.Setting{Name: Prefix + v.ID + "/" + strconv.Itoa(v.Number), Value: value}, nil
}
