package codec

import (
	"strings"
	"time"
)

// This file recognises the numbers, times and codes that can be written back exactly.

// scanNumber takes only as many decimals as a series can use. Any more digits are the next piece.
func scanNumber(s string) (p piece, n int) {
	sign := int(one(s[0] == '-'))
	whole := span(s[sign:], isDigit, maxDigits)
	n = sign + whole
	p.form = decimal
	switch {
	case whole == 0:
		return p, 0
	case whole > 1 && s[sign] == '0':
		p.form = padded
		p.width = uint8(whole)
	case whole == 13:
		p.form = millis
	case whole <= maxDigits-maxDecimals && strings.HasPrefix(s[n:], "."):
		p.width = uint8(span(s[n+1:], isDigit, maxDecimals))
		if p.width > 0 {
			n += 1 + int(p.width)
		}
	}
	for _, c := range []byte(s[sign:n]) {
		if c != '.' {
			p.number = p.number*10 + int64(c-'0')
		}
	}
	if sign == 1 {
		p.number = -p.number
		if p.number == 0 || p.form == padded {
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
		n = len(layout.text)
		if !looksLike(s, layout.text) {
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
		if s[i] != layout[i] && traits[s[i]]&traits[layout[i]]&isDigit == 0 {
			return false
		}
	}
	return true
}

// scanCode finds a UUID, or a run that changes between digits, small letters and capitals too often to be words.
func scanCode(s string) (p piece, n int) {
	n = len(uuidPlaces[0])
	if len(s) >= n && s[8] == '-' && s[13] == '-' {
		if p, ok := fitCode(s[:n], uuid4, firstCode); ok {
			return p, n
		}
	}
	n = span(s, alnum|isBase64Mark, maxCode)
	if n >= minBase64 && changes(s[:n]) > n*2/5 {
		if p, ok := fitCode(s[:n], firstCode, forms); ok && traits[s[0]] != isBase64Mark {
			return p, n
		}
	}
	n = span(s[:n], alnum, maxCode)
	if n < minCode || span(s, letter, n) == n {
		return p, 0
	}
	p, _ = fitCode(s[:n], firstCode, forms)
	if turns := changes(s[:n]); turns < 2 || p.form > firstCode+1 && turns < 3 {
		return p, 0
	}
	return p, n
}

// changes counts the places where letters and digits give way to another sort of them.
func changes(s string) (n int) {
	for i := 1; i < len(s); i++ {
		a := traits[s[i-1]] & alnum
		b := traits[s[i]] & alnum
		n += int(one(a != b && a != 0 && b != 0))
	}
	return n
}

// fitCode finds the first form, from one and before another, that can write s.
func fitCode(s string, from, before form) (piece, bool) {
	for f := from; f < before; f++ {
		t := token{form: f, width: uint8(min(len(s), f.widest()))}
		i := 0
		for i < len(s) && strings.IndexByte(t.alphabet(i), s[i]) >= 0 {
			i++
		}
		if i == len(s) {
			return piece{token: t, code: s}, true
		}
	}
	return piece{}, false
}
