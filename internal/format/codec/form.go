package codec

import (
	"strconv"
	"time"
)

// A form says what follows a token's fixed text: nothing, a number, or a random-looking code.
type form uint8

const (
	plainWord form = iota
	phrase         // a text of its own, or one that came before
	decimal        // width is the digits after the point
	padded         // width is the digits, with leading zeros
	millis         // an integer that may be a time in milliseconds
	instant        // width picks one of the layouts
	uuid4
	uuid
	firstCode // this and later forms pick one of the alphabets, and width is the length
	forms     = firstCode + form(len(alphabets))
)

// A token is a piece of text as the vocabulary knows it.
type token struct {
	text  string
	form  form
	width uint8
}

const (
	maxDigits   = 18
	maxDecimals = 3
	maxCode     = 64
)

var tens = [...]int64{1, 10, 100, 1000}

// layouts are the ways of writing a time, longest first, each with its unit in microseconds.
var layouts = [...]struct {
	text string
	unit int64
}{
	{"2006-01-02T15:04:05.000000", 1},
	{"2006-01-02T15:04:05.000", 1e3},
	{"2006-01-02T15:04:05", 1e6},
	{"2006-01-02 15:04:05", 1e6},
	{"2006-01-02T15:04", 60e6},
	{"2006-01-02 15:04", 60e6},
	{"2006-01-02", 86400e6},
	{"15:04:05", 1e6},
	{"15:04", 60e6},
}

const (
	digits = "0123456789"
	lower  = "abcdefghijklmnopqrstuvwxyz"
	upper  = "ABCDEFGHIJKLMNOPQRSTUVWXYZ"
)

// alphabets are what codes are written in, smallest first.
var alphabets = [...]string{
	digits + "abcdef", digits + "ABCDEF", digits + lower, digits + upper,
	digits + lower + upper + "+/", digits + lower + upper + "-_",
}

// uuidPlaces has the alphabet of each character of a uuid4 and of any other uuid.
var uuidPlaces = [2][]string{
	placesOf("xxxxxxxx-xxxx-4xxx-yxxx-xxxxxxxxxxxx"),
	placesOf("xxxxxxxx-xxxx-xxxx-xxxx-xxxxxxxxxxxx"),
}

func placesOf(pattern string) (places []string) {
	for _, c := range pattern {
		places = append(places, map[rune]string{'x': alphabets[0], 'y': "89ab", '4': "4", '-': "-"}[c])
	}
	return places
}

// widest is the highest width that a form may have.
func (f form) widest() int {
	switch {
	case f == decimal:
		return maxDecimals
	case f == padded:
		return maxDigits
	case f == instant:
		return len(layouts) - 1
	case f >= firstCode:
		return maxCode
	}
	return 0
}

// length is how many characters the token's code has.
func (t token) length() int {
	if t.form < firstCode {
		return len(uuidPlaces[0])
	}
	return int(t.width)
}

// alphabet is what character i of the token's code may be.
func (t token) alphabet(i int) string {
	if t.form < firstCode {
		return uuidPlaces[t.form-uuid4][i]
	}
	return alphabets[t.form-firstCode]
}

// clock turns a time in milliseconds into the unit that the token's number would have if it were a time.
func (t token) clock(ms int64) int64 {
	switch t.form {
	case millis:
		return ms
	case instant:
		return ms * 1000 / layouts[t.width].unit
	case decimal:
		return ms * tens[t.width] / 1000
	default:
		return 0
	}
}

// holds reports whether the token can write v: a time must be in the years 0000 to 9999.
func (t token) holds(v int64) bool {
	const first, end = -62167219200e6, 253402300800e6
	return t.form != instant || v >= first/layouts[t.width].unit && v < end/layouts[t.width].unit
}

// appendNumber writes the token's number.
func (t token) appendNumber(b []byte, v int64) []byte {
	switch {
	case t.form == instant:
		return time.UnixMicro(v*layouts[t.width].unit).UTC().AppendFormat(b, layouts[t.width].text)
	case t.form == padded:
		return appendPadded(b, uint64(v), int(t.width))
	case t.width == 0:
		return strconv.AppendInt(b, v, 10)
	case v < 0:
		b = append(b, '-')
		v = -v
	}
	b = strconv.AppendUint(b, uint64(v)/uint64(tens[t.width]), 10)
	return appendPadded(append(b, '.'), uint64(v), int(t.width))
}

// appendPadded writes the last n digits of v.
func appendPadded(b []byte, v uint64, n int) []byte {
	b = append(b, make([]byte, n)...)
	for i := range n {
		b[len(b)-1-i] = digits[v%10]
		v /= 10
	}
	return b
}
