package clinic

import (
	"slices"
	"strconv"
	"strings"
	"time"
)

// joined joins the parts that are not empty.
func joined(separator string, parts ...string) string {
	return strings.Join(slices.DeleteFunc(parts, func(s string) bool { return s == "" }), separator)
}

// around wraps a value, unless it is empty.
func around(prefix, value, suffix string) string {
	if value == "" {
		return ""
	}
	return prefix + value + suffix
}

func labelled(label, value string) string { return around(label+" ", value, "") }

func bracketed(value string) string { return around("(", value, ")") }

func spaced(name string) string { return strings.ReplaceAll(name, "_", " ") }

func capital(s string) string {
	if s == "" || s[0] < 'a' || s[0] > 'z' {
		return s
	}
	return strings.ToUpper(s[:1]) + s[1:]
}

func minutes(d time.Duration) string {
	if d > time.Hour && d%time.Hour == 0 {
		return strconv.Itoa(int(d/time.Hour)) + " hours"
	}
	return strconv.Itoa(int(d/time.Minute)) + " minutes"
}

// A name is what staff call a kind of record. Lower ranks matter more.
type name struct {
	rank      int
	one, many string
}

var nouns = map[string]name{
	KindAllergy:     {0, "allergy", "allergies"},
	KindDose:        {1, "dose", "doses"},
	KindOrder:       {2, "drug order", "drug orders"},
	KindTransfusion: {3, "transfusion", "transfusions"},
	KindTriage:      {4, "triage", "triages"},
	KindSurgery:     {5, "surgery note", "surgery notes"},
	KindCorrection:  {6, "correction", "corrections"},
	KindMove:        {7, "move", "moves"},
	KindVitals:      {8, "set of vitals", "sets of vitals"},
	KindNote:        {9, "note", "notes"},
}

func noun(kind string) name {
	if n, ok := nouns[kind]; ok {
		return n
	}
	return name{len(nouns), "record", "records"}
}
