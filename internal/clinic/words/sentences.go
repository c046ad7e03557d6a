package words

import (
	"slices"
	"strconv"
	"strings"
	"time"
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

// Bracketed puts a value in brackets, unless it is empty.
func Bracketed(value string) string { return Around("(", value, ")") }

// Spaced turns a name such as red_cells into words.
func Spaced(name string) string { return strings.ReplaceAll(name, "_", " ") }

// Capital begins a sentence with a capital letter.
func Capital(s string) string {
	if s == "" || s[0] < 'a' || s[0] > 'z' {
		return s
	}
	return strings.ToUpper(s[:1]) + s[1:]
}

// Minutes gives words such as "30 minutes" or "4 hours".
func Minutes(d time.Duration) string {
	if d > time.Hour && d%time.Hour == 0 {
		return strconv.Itoa(int(d/time.Hour)) + " hours"
	}
	return strconv.Itoa(int(d/time.Minute)) + " minutes"
}

// Duration gives words such as "2 h 5 min".
func Duration(d time.Duration) string {
	whole := int(d.Round(time.Minute) / time.Minute)
	switch {
	case whole == 0:
		return "under a minute"
	case whole < 60:
		return strconv.Itoa(whole) + " min"
	case whole%60 == 0:
		return strconv.Itoa(whole/60) + " h"
	}
	return strconv.Itoa(whole/60) + " h " + strconv.Itoa(whole%60) + " min"
}
