package kinds

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
)

// Parse reads a descriptor, and fills in its form's rows. An error names each thing that it cannot take.
func Parse(kind string, text []byte) (*Descriptor, error) {
	d := &Descriptor{}
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(d); err != nil {
		return nil, err
	}
	d.Kind = kind
	if d.Form != nil && d.Form.Rows == nil {
		for _, f := range d.Fields {
			if f.Label != "" {
				d.Form.Rows = append(d.Form.Rows, Row{Fields: []string{f.Name}})
			}
		}
	}
	return d, errors.Join(slices.Concat(d.checkHandling(), d.checkFields(), d.checkForm(), d.checkLine())...)
}

func oneOf[T ~string](what string, value T, allowed ...T) error {
	if slices.Contains(allowed, value) {
		return nil
	}
	return fmt.Errorf("%s is %q, and must be one of %q", what, value, allowed)
}

func unless(holds bool, format string, values ...any) error {
	if holds {
		return nil
	}
	return fmt.Errorf(format, values...)
}

func (d *Descriptor) checkHandling() []error {
	faults := []error{
		oneOf("keep", d.Keep, Essential, Whole, Loose, Recent),
		oneOf("send", d.Send, Everyone, Ward, Doses, Readers),
		unless((d.Keep == Recent) == (d.Send == Readers), "only a kind that is kept while recent is sent to its readers alone, and each such kind is"),
		oneOf("referral.travels", d.Referral.Travels, "", AsWritten, Restated),
		unless((d.Referral.Travels == Restated) == (len(d.Referral.Fields) > 0), "a referral lists fields if, and only if, it is restated"),
		oneOf("fhir.shape", d.FHIR.Shape, "", AsObservation, AsProcedure, AsComponents, AsPanel, AsVitalSigns, AsCondition, AsDeviceUse, AsReport),
		unless(d.List != nil || d.FHIR.Shape != AsCondition && d.FHIR.Shape != AsDeviceUse, "the shape %s is that of a list's item", d.FHIR.Shape),
		unless(d.List == nil || d.Keep == Essential && d.Line != nil && d.Field("closes") != nil && slices.ContainsFunc(d.Fields, func(f Field) bool { return f.Required }),
			"a list must be essential, and have a line, a required field and the field closes"),
	}
	for _, trait := range d.Traits {
		faults = append(faults, oneOf("a trait", trait, Presence, Places, AsksStay, Measured, Routine, Outlasts, Bulky, Quiet, Procedure, Withdrawable, Exact))
	}
	return faults
}

func (d *Descriptor) checkFields() (faults []error) {
	for i := range d.Fields {
		f := &d.Fields[i]
		faults = append(faults,
			unless(f.Name != "" && d.Field(f.Name) == f, "the field %q needs a name of its own", f.Name),
			oneOf("the type of "+f.Name, f.Type, String, Text, Decimal, Quantity, DateTime, Choice, Boolean, Reference, Identity, Named, Order, BloodGroup, Expiry),
			unless((f.Type == Choice) == (len(f.Options) > 0), "%s has options if, and only if, it is a choice", f.Name),
			unless(f.Likely == nil || f.Type == Decimal && f.Said != "", "%s has a range, so it must be a decimal that is said", f.Name),
			unless(f.NamedBy == "" || d.Field(f.NamedBy) != nil, "%s is named by %s, which is no field", f.Name, f.NamedBy))
	}
	return faults
}

func (d *Descriptor) checkForm() (faults []error) {
	if d.Form == nil {
		return nil
	}
	for screen := range d.Form.Buttons {
		faults = append(faults, oneOf("the screen of a button", screen, "chart", "bar", "trends"))
	}
	for _, row := range d.Form.Rows {
		for _, name := range row.Fields {
			if f := d.Field(name); f == nil || f.Label == "" {
				faults = append(faults, fmt.Errorf("the form has %s, which is no field with a label", name))
			} else {
				faults = append(faults, oneOf("on a form, the type of "+name, f.Type, String, Text, Decimal, Quantity, DateTime, Choice, Boolean))
			}
		}
	}
	adds := d.Form.Addendum
	return append(faults, unless(adds == "" || d.Field(adds) != nil && d.Field("addendum_to") != nil, "an addendum needs the fields %s and addendum_to", adds))
}

func (d *Descriptor) checkLine() (faults []error) {
	if d.Line == nil {
		return nil
	}
	for _, part := range d.Line.Parts {
		faults = append(faults,
			oneOf("a part's setting", part.Set, Listed, Qualified, Ratio, Period),
			unless(len(part.Fields) > 0 && (part.Set != Ratio || len(part.Fields) == 2), "a part needs a field, and a ratio two"),
			unless(part.Set != Period || slices.Equal(part.Fields, []string{"start", "end"}), "a period's fields are start and end"))
		for _, name := range part.Fields {
			faults = append(faults, unless(d.Field(name) != nil, "the line has %s, which is no field", name))
		}
	}
	return faults
}
