package codec

import (
	"unicode"
	"unicode/utf8"
)

// This file cuts text into tokens. Only the encoder does that, so it can change without changing the format.

// A piece is a token, with the number or code that follows its fixed text.
type piece struct {
	token
	number int64
	code   string
}

const (
	maxWord   = 48
	minCode   = 6
	minBase64 = 24
)

// scanPiece cuts the first piece from s, and returns how long it is. A word takes the space before it, and a
// number or code any one mark. A hyphen is a minus sign only at the start of a text or after a mark.
func scanPiece(s string, first bool) (p piece, n int) {
	lead := int(one(s[0] < utf8.RuneSelf && traits[s[0]]&alnum == 0 && s[0] != '\\' && (!first || s[0] != '-')))
	p, n = scanValue(s[lead:])
	if n > 0 {
		p.text = s[:lead]
		return p, lead + n
	}
	n = int(one(s[0] == ' '))
	n += wordLength(s[n:])
	return piece{token: token{text: s[:n]}}, n
}

// takesSpace reports whether a text starts as a word or number in mid-sentence would, but for the space before it.
// A text that does start with a space needs another, as the first is not part of it.
func takesSpace(s string) bool {
	if s == "" {
		return false
	}
	r, _ := nextRune(s)
	return s[0] == ' ' || traits[s[0]]&alnum != 0 || joins(r)
}

// scanValue cuts a time, a code or a number from s, if one starts there.
func scanValue(s string) (p piece, n int) {
	n = span(s, letter, minBase64)
	if n < minBase64 && (n == len(s) || traits[s[n]] == 0) {
		return p, 0 // a word, as most are
	}
	numeric := traits[s[0]]&isDigit != 0
	if numeric {
		p, n = scanInstant(s)
		if n > 0 {
			return p, n
		}
	}
	p, n = scanCode(s)
	if n > 0 || !numeric && s[0] != '-' {
		return p, n
	}
	return scanNumber(s)
}

// Traits of a byte.
const (
	isDigit = 1 << iota
	isLower
	isUpper
	isBase64Mark
	letter = isLower | isUpper
	alnum  = isDigit | letter
)

var traits = func() (c [256]uint8) {
	for i, members := range []string{digits, lower, upper, "+/-_"} {
		for _, b := range []byte(members) {
			c[b] = 1 << i
		}
	}
	return c
}()

// span is how many of the first bytes of s, up to limit, have one of some traits.
func span(s string, some uint8, limit int) (n int) {
	for limit = min(limit, len(s)); n < limit && traits[s[n]]&some != 0; {
		n++
	}
	return n
}

// wordLength measures a run of letters, one character of a script that has no spaces, or a run of marks.
func wordLength(s string) (n int) {
	for n < len(s) && n < maxWord {
		if k := span(s[n:], letter, maxWord); k > 0 {
			n += k
			continue
		}
		r, size := nextRune(s[n:])
		if !joins(r) {
			if n == 0 {
				return max(size, marksLength(s))
			}
			break
		}
		n += size
	}
	return n
}

// joins reports whether r is a letter beyond ASCII, of a script that puts spaces between words.
func joins(r rune) bool {
	const thai, georgian, eastAsian = 0xe00, 0x10a0, 0x2e80
	spaced := r >= utf8.RuneSelf && r < thai || r >= georgian && r < eastAsian
	return spaced && (unicode.IsLetter(r) || unicode.IsMark(r))
}

// marksLength measures a run of ASCII marks.
func marksLength(s string) (n int) {
	for n < min(len(s), maxWord) && s[n] < utf8.RuneSelf && traits[s[n]]&alnum == 0 && s[n] != ' ' && s[n] != '\\' {
		n++
	}
	return n
}

// nextRune reads a character or a JSON escape.
func nextRune(s string) (r rune, size int) {
	if s[0] != '\\' || len(s) < 2 {
		return utf8.DecodeRuneInString(s)
	}
	if s[1] != 'u' || len(s) < 6 {
		return '\\', 2
	}
	for _, c := range []byte(s[2:6]) {
		r = r<<4 | rune(c&15+c>>6*9)
	}
	return r, 6
}
