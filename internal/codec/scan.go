package codec

import (
	"strings"
	"time"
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

// nextPiece cuts the first piece from s. A word takes the space before it, and a number or code any one mark.
func nextPiece(s string, first bool) (p piece, rest string) {
	if s == "" {
		return piece{token: token{form: endOfText}}, ""
	}
	lead := int(one(s[0] < utf8.RuneSelf && class[s[0]]&alnum == 0 && s[0] != '\\'))
	if first && s[0] == '-' {
		lead = 0
	}
	if p, n := scanTyped(s[lead:]); n > 0 {
		p.text = s[:lead]
		return p, s[lead+n:]
	}
	n := int(one(s[0] == ' '))
	n += wordLength(s[n:])
	return piece{token: token{text: s[:n]}}, s[n:]
}

func scanTyped(s string) (p piece, n int) {
	if s == "" {
		return p, 0
	}
	numeric := class[s[0]]&isDigit != 0
	if numeric {
		if p, n = scanInstant(s); n > 0 {
			return p, n
		}
	}
	if p, n = scanCode(s); n > 0 || !numeric && s[0] != '-' {
		return p, n
	}
	return scanNumber(s)
}

// Classes of byte.
const (
	isDigit = 1 << iota
	isLower
	isUpper
	isBase64Mark
	letter = isLower | isUpper
	alnum  = isDigit | letter
)

var class = func() (c [256]uint8) {
	for i, members := range []string{digits, lower, upper, "+/-_"} {
		for _, b := range []byte(members) {
			c[b] = 1 << i
		}
	}
	return c
}()

// span is how many of the first bytes of s, up to limit, are in the classes.
func span(s string, classes uint8, limit int) (n int) {
	for limit = min(limit, len(s)); n < limit && class[s[n]]&classes != 0; {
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
		if r >= firstUnspaced || r >= 0xe00 && r < 0x1100 || r < utf8.RuneSelf || !unicode.IsLetter(r) && !unicode.IsMark(r) {
			if n == 0 {
				return max(size, marksLength(s))
			}
			break
		}
		n += size
	}
	return n
}

// firstUnspaced is where the East Asian scripts begin.
const firstUnspaced = 0x2e80

// marksLength measures a run of ASCII marks.
func marksLength(s string) (n int) {
	for n < min(len(s), maxWord) && s[n] < utf8.RuneSelf && class[s[n]]&alnum == 0 && s[n] != ' ' && s[n] != '\\' {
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

func scanNumber(s string) (p piece, n int) {
	sign := int(one(s[0] == '-'))
	whole := span(s[sign:], isDigit, maxDigits)
	n, p.form = sign+whole, decimal
	switch {
	case whole == 0:
		return p, 0
	case whole > 1 && s[sign] == '0':
		p.form, p.width = padded, uint8(whole)
	case whole == 13:
		p.form = millis
	case whole <= maxDigits-maxDecimals && strings.HasPrefix(s[n:], "."):
		if p.width = uint8(span(s[n+1:], isDigit, maxDecimals)); p.width > 0 {
			n += 1 + int(p.width)
		}
	}
	for _, c := range []byte(s[sign:n]) {
		if c != '.' {
			p.number = p.number*10 + int64(c-'0')
		}
	}
	if sign == 1 {
		if p.number = -p.number; p.number == 0 || p.form == padded {
			return p, 0
		}
	}
	return p, n
}

func scanInstant(s string) (p piece, n int) {
	if len(s) < 5 || s[2] != ':' && s[4] != '-' {
		return p, 0
	}
	var scratch [32]byte
	for i, layout := range layouts {
		if n = len(layout.text); !looksLike(s, layout.text) {
			continue
		}
		t, err := time.Parse(layout.text, s[:n])
		if layout.text[2] == ':' {
			t = t.AddDate(1970, 0, 0)
		}
		p = piece{token: token{form: instant, width: uint8(i)}, number: t.UnixMicro() / layout.unit}
		if err == nil && string(p.appendNumber(scratch[:0], p.number)) == s[:n] {
			return p, n
		}
	}
	return p, 0
}

// looksLike reports whether s starts with digits where the layout has them, and its other characters elsewhere.
func looksLike(s, layout string) bool {
	if len(s) < len(layout) {
		return false
	}
	for i := len(layout) - 1; i >= 0; i-- {
		if s[i] != layout[i] && class[s[i]]&class[layout[i]]&isDigit == 0 {
			return false
		}
	}
	return true
}

// scanCode finds a UUID, or a run that changes between digits, small letters and capitals too often to be words.
func scanCode(s string) (p piece, n int) {
	if n = len(uuidPlaces[0]); len(s) >= n && s[8] == '-' && s[13] == '-' {
		if p, ok := fitCode(s[:n], uuid4, firstCode); ok {
			return p, n
		}
	}
	if n = span(s, alnum|isBase64Mark, maxCode); n >= minBase64 && changes(s[:n]) > n*2/5 {
		if p, ok := fitCode(s[:n], firstCode, forms); ok && class[s[0]] != isBase64Mark {
			return p, n
		}
	}
	if n = span(s[:n], alnum, maxCode); n < minCode || span(s, letter, n) == n {
		return p, 0
	}
	p, _ = fitCode(s[:n], firstCode, forms)
	if turns := changes(s[:n]); turns < 2 || p.form > firstCode+1 && turns < 3 {
		return p, 0
	}
	return p, n
}

// changes counts the places where letters and digits give way to another class of them.
func changes(s string) (n int) {
	for i := 1; i < len(s); i++ {
		a, b := class[s[i-1]]&alnum, class[s[i]]&alnum
		n += int(one(a != b && a != 0 && b != 0))
	}
	return n
}

// fitCode finds the first form, from one and before another, that can write s.
func fitCode(s string, from, before form) (piece, bool) {
	for f := from; f < before; f++ {
		t, i := token{form: f, width: uint8(min(len(s), f.widest()))}, 0
		for i < len(s) && strings.IndexByte(t.alphabet(i), s[i]) >= 0 {
			i++
		}
		if i == len(s) {
			return piece{token: t, code: s}, true
		}
	}
	return piece{}, false
}
