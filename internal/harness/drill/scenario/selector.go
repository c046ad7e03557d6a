package scenario

import (
	"cmp"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// A Selector is a set of phones, written as "all", "none" or "0-59,70,80-170/10". Its zero value selects none.
type Selector struct {
	text    string
	strides []stride
}

type stride struct{ from, to, step int }

// All selects every phone.
var All = Selector{text: "all", strides: []stride{{0, math.MaxInt, 1}}}

// None selects no phone. Unlike the zero value, it does not stand for a field that was left out.
var None = Selector{text: "none"}

var stridePattern = regexp.MustCompile(`^\s*(\d{1,7})(?:-(\d{1,7})(?:/(\d{1,7}))?)?\s*$`)

// ParseSelector reads a selector.
func ParseSelector(text string) (Selector, error) {
	switch text {
	case All.text:
		return All, nil
	case None.text:
		return None, nil
	case "":
		return Selector{}, nil
	}
	s := Selector{text: text}
	for part := range strings.SplitSeq(text, ",") {
		var r stride
		if m := stridePattern.FindStringSubmatch(part); m != nil {
			r = stride{from: digits(m[1]), to: digits(cmp.Or(m[2], m[1])), step: digits(cmp.Or(m[3], "1"))}
		}
		if r.step == 0 || r.to < r.from {
			return Selector{}, fmt.Errorf(`%q does not select phones; write "all", "none", or a list like "0-59,70,80-170/10"`, text)
		}
		s.strides = append(s.strides, r)
	}
	return s, nil
}

func digits(text string) int {
	n, _ := strconv.Atoi(text) // stridePattern has checked it
	return n
}

// Select makes the selector of exactly these phones.
func Select(phones ...int) Selector {
	var s Selector
	for _, n := range phones {
		s.text += "," + strconv.Itoa(n)
		s.strides = append(s.strides, stride{n, n, 1})
	}
	s.text = strings.TrimPrefix(s.text, ",")
	return s
}

// Has reports whether the phone is selected.
func (s Selector) Has(phone int) bool {
	return slices.ContainsFunc(s.strides, func(r stride) bool {
		return r.from <= phone && phone <= r.to && (phone-r.from)%r.step == 0
	})
}

// List gives the selected phones, in order, of a site that has count of them.
func (s Selector) List(count int) (phones []int) {
	for n := range count {
		if s.Has(n) {
			phones = append(phones, n)
		}
	}
	return phones
}

// IsZero reports whether the selector was left out.
func (s Selector) IsZero() bool { return s.text == "" }

func (s Selector) String() string { return s.text }

// MarshalText gives the selector as it was written.
func (s Selector) MarshalText() ([]byte, error) { return []byte(s.text), nil }

// UnmarshalJSON accepts a selector's text, or one phone's number.
func (s *Selector) UnmarshalJSON(text []byte) (err error) {
	*s, err = ParseSelector(strings.Trim(string(text), `"`))
	return err
}

func (s Selector) orAll() Selector {
	if s.IsZero() {
		return All
	}
	return s
}
