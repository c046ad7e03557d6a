package record

import (
	"cmp"
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"lifeboat/internal/clinic/kinds"
	"lifeboat/internal/clinic/words"
	"lifeboat/internal/model/phrase"
)

// This file reads a record by its descriptor, and puts a plain kind in words.

// Descriptor gives that of the record's kind.
func (r *Record) Descriptor() *kinds.Descriptor { return kinds.Of(r.Kind) }

// IsAddendum reports whether the record only adds to another.
func (r *Record) IsAddendum() bool { return r.Field("addendum_to") != "" }

// Value gives a field as text. A choice is spelt as its option is, if it has one.
func (r *Record) Value(f *kinds.Field) string {
	written := r.Field(f.Name)
	switch {
	case written == "" && f.Alias != "":
		return r.Field(f.Alias)
	case f.Type == kinds.Decimal || f.Type == kinds.Quantity:
		return words.PlainNumbers(written)
	}
	if i := slices.IndexFunc(f.Options, func(option string) bool { return strings.EqualFold(option, written) }); i >= 0 {
		return f.Options[i]
	}
	return written
}

// inWords gives a field as staff read it. A time that was not understood is left to the end of the line.
func (r *Record) inWords(f *kinds.Field) phrase.Phrase {
	switch {
	case f.Type == kinds.DateTime:
		at, isTime := r.Moment(f.Name)
		return phrase.When(isTime, r.Zoned(at))
	case f.Terms != "":
		return phrase.Term(f.Terms, r.Value(f))
	}
	return phrase.Plain(r.Value(f))
}

// A Reading is a field that has a value, and a name to say it by.
type Reading struct {
	Field *kinds.Field
	// Code is the field's own name or, if another field names it, what that one says.
	Code  string
	Name  phrase.Phrase
	Value string
}

// Readings gives a record's readings, in the order of its descriptor's fields.
func (r *Record) Readings(d *kinds.Descriptor) (readings []Reading) {
	for i := range d.Fields {
		f := &d.Fields[i]
		switch value := r.Value(f); {
		case f.Type == kinds.Named:
			readings = append(readings, r.namedReadings(f)...)
		case value == "":
		case f.NamedBy != "":
			namer := d.Field(f.NamedBy)
			readings = append(readings, Reading{Field: f, Code: r.Value(namer), Name: r.inWords(namer), Value: value})
		case f.Said != "":
			readings = append(readings, Reading{Field: f, Code: f.Name, Name: f.Said.Phrase(), Value: value})
		}
	}
	return readings
}

func (r *Record) namedReadings(f *kinds.Field) (readings []Reading) {
	r.Get(f.Name).ForEach(func(name, value gjson.Result) bool {
		if result := words.PlainNumbers(Text(value)); result != "" && name.Str != "" {
			readings = append(readings, Reading{Field: f, Code: name.Str, Name: phrase.Term(f.Terms, name.Str), Value: result})
		}
		return true
	})
	return readings
}

// Line puts the record in words, by a descriptor that has a line.
func (r *Record) Line(d *kinds.Descriptor) phrase.Phrase {
	title := d.Line.Title
	switch {
	case d.Line.Addendum != "" && r.IsAddendum():
		title = d.Line.Addendum
	case d.List != nil && r.Closes() != "":
		title = d.List.Closed
	}
	return cmp.Or(phrase.Join(phrase.Colon, title.Phrase(), r.Particulars(d)), d.Line.Empty.Phrase())
}

// Particulars is the record's Line without its title.
func (r *Record) Particulars(d *kinds.Descriptor) phrase.Phrase {
	var parts []phrase.Phrase
	for i := range d.Line.Parts {
		parts = append(parts, r.part(d, &d.Line.Parts[i]))
	}
	if d.Line.Parts == nil {
		for _, reading := range r.Readings(d) {
			value := phrase.Plain(reading.Value)
			if reading.Field.Type != kinds.Named {
				value = r.inWords(reading.Field)
			}
			if value != "" {
				parts = append(parts, phrase.Join(" ", reading.Name, value, reading.Field.Unit))
			}
		}
	}
	if d.Line.Long {
		return phrase.List(phrase.Semicolon, parts)
	}
	return phrase.List(phrase.Comma, parts)
}

func (r *Record) part(d *kinds.Descriptor, p *kinds.Part) phrase.Phrase {
	switch values := r.values(d, p); {
	case values == "":
		return ""
	case p.Say != "":
		return p.Say.Phrase("value", values)
	case p.Name != "":
		return p.Name.Phrase() + " " + values
	default:
		return values
	}
}

func (r *Record) values(d *kinds.Descriptor, p *kinds.Part) phrase.Phrase {
	switch {
	case p.Set == kinds.Period:
		return r.Period()
	case p.Set == kinds.Ratio:
		return phrase.Plain(r.ratio(p.Fields[0], p.Fields[1]))
	case p.Set == kinds.Listed && len(p.Fields) == 1: // as nearly all are, and an export words millions
		return r.inWords(d.Field(p.Fields[0]))
	}
	var values []phrase.Phrase
	for _, name := range p.Fields {
		values = append(values, r.inWords(d.Field(name)))
	}
	if p.Set == kinds.Listed {
		return phrase.List(phrase.Comma, values)
	}
	if d.Is(kinds.Procedure) {
		values = append(values, phrase.Plain(r.Unfinished()))
	}
	if d.List != nil { // where the first may well be left out, as a region may be that the text names
		values = phrase.Said(values...)
	}
	for i := 1; i < len(values); i++ {
		values[i] = phrase.Bracketed(values[i])
	}
	return phrase.List(" ", values)
}

// ratio gives two numbers as a blood pressure is written. Half of one shows which half it is.
func (r *Record) ratio(above, below string) string {
	upper, lower := r.Quantity(above), r.Quantity(below)
	if upper == "" && lower != "" {
		upper = "?"
	}
	return words.Joined("/", upper, lower)
}
