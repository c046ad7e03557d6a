package words

import (
	"slices"
	"strings"
	"time"

	"lifeboat/internal/model/phrase"
)

// Joined joins the parts that are not empty.
func Joined(separator string, parts ...string) string {
	return strings.Join(slices.DeleteFunc(parts, func(s string) bool { return s == "" }), separator)
}

// Around wraps a value, unless it is empty.
func Around(prefix, value, suffix string) string {
	if value == "" {
		return ""
	}
	return prefix + value + suffix
}

// Labelled puts a label before a value, unless that is empty.
func Labelled(label, value string) string { return Around(label+" ", value, "") }

// Spaced turns a name such as red_cells into words.
func Spaced(name string) string { return strings.ReplaceAll(name, "_", " ") }

// Capital begins a sentence with a capital letter.
func Capital(s string) string {
	if s == "" || s[0] < 'a' || s[0] > 'z' {
		return s
	}
	return strings.ToUpper(s[:1]) + s[1:]
}

// Duration gives words such as "2 h 5 min".
func Duration(d time.Duration) phrase.Phrase {
	whole := int(d.Round(time.Minute) / time.Minute)
	if whole == 0 {
		return phrase.Say("time.underAMinute")
	}
	return phrase.Join(" ", phrase.When(whole >= 60, phrase.Label("time.hours", whole/60)), phrase.When(whole%60 != 0, phrase.Label("time.minutes", whole%60)))
}
