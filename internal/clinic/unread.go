package clinic

import (
	"bytes"
	"strings"
	"unicode/utf8"

	"github.com/tidwall/gjson"
)

// A form is what a field must look like for the fold to read it.
type form struct {
	field string
	fits  func(gjson.Result) bool
}

// forms has each kind's fields that are more than text. Any kind may have atForm too.
var (
	forms = map[string][]form{
		KindOrder:        {{"every_h", gives(interval)}, {"stop", gives(ref)}},
		KindDose:         {{"given", isFlag}, {"order", gives(ref)}},
		KindSurgery:      {{"start", isMoment}, {"end", isMoment}},
		KindTransfusion:  {{"emergency", isFlag}},
		KindRegister:     {{"blood_group", isGroup}},
		KindBloodReceive: {{"group", isGroup}, {"expires", gives(expiry)}},
		KindCorrection:   {{"target", gives(ref)}},
	}
	atForm = form{"at", isMoment}
)

// crucialTexts has each kind's text fields that must not pass unseen if they come as an object or a list.
var crucialTexts = map[string][]string{
	KindTriage:       {"category"},
	KindVitals:       {"pulse", "systolic", "diastolic", "resp", "spo2", "temp", "gcs", "pain"},
	KindOrder:        {"dose"},
	KindDose:         {"dose"},
	KindBloodReceive: {"product"},
}

func isText(v gjson.Result) bool { return text(v) != "" }

func isFlag(v gjson.Result) bool { return text(v) == "true" || text(v) == "false" }

func gives[T any](read func(gjson.Result) (T, bool)) func(gjson.Result) bool {
	return func(v gjson.Result) bool {
		_, ok := read(v)
		return ok
	}
}

// unread lists the fields that are there but not understood, so that a person can read them instead.
func (r *Record) unread() string {
	var parts []string
	check := func(f form) {
		if written := r.misfit(f); written != "" {
			parts = append(parts, f.field+" "+written)
		}
	}
	for _, f := range forms[r.Kind] {
		check(f)
	}
	if bytes.Count(r.Body, []byte("{")) > 1 || bytes.IndexByte(r.Body, '[') > 0 { // few bodies are nested
		for _, field := range crucialTexts[r.Kind] {
			check(form{field, isText})
		}
	}
	return labelled("Not understood:", joined(", ", append(parts, r.unreadTime())...))
}

// unreadTime gives the field for the time of care, and its value, if that was not understood.
func (r *Record) unreadTime() string {
	if written := r.misfit(atForm); written != "" {
		return atForm.field + " " + written
	}
	if _, stated := r.statedTime(); stated || !bytes.Contains(r.Body, []byte(`"resourceType"`)) {
		return ""
	}
	for _, path := range fhirTimes {
		if v := r.get(path); !isMoment(v) && asWritten(v) != "" {
			return path + " " + asWritten(v)
		}
	}
	return ""
}

// misfit gives a field as it was written, if it is not in its form.
func (r *Record) misfit(f form) string {
	if !bytes.Contains(r.Body, []byte(f.field+`"`)) && !r.oddField(f.field).Exists() { // which is quicker than parsing
		return ""
	}
	if v := r.get(f.field); !f.fits(v) {
		return asWritten(v)
	}
	return ""
}

// asWritten gives the start of a value of any form. It is empty only if the value is absent, null or blank.
func asWritten(v gjson.Result) string {
	const most = 80
	written := strings.TrimSpace(v.String())
	if utf8.RuneCountInString(written) > most {
		return string([]rune(written)[:most]) + "…"
	}
	return written
}
