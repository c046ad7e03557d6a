package codec_test

import (
	"encoding/binary"
	"fmt"
	"math"
	"strings"
	"time"
)

// This file is the twin's "Text" and "Writing a text out".

type twin struct {
	*stream // the main one
	side    *stream
	format  byte
	groups  []group
	classes int
	taken   map[int]int // texts, by class
	phrases []string
	codes   []string
	series  map[string]*series

	time, before int64
	entity       uint64
}

type series struct {
	basis        int
	centre, last int64
	errors       []int64
	means, ks    map[uint64]int64
}

func cutBytes(data []byte) (cut, rest []byte) {
	n, used := binary.Uvarint(data)
	return data[used:][:n], data[used:][n:]
}

func newTwin(format byte, data []byte) *twin {
	side, main := cutBytes(data)
	t := &twin{stream: newStream(main), side: newStream(side), format: format, classes: 1, taken: map[int]int{}, series: map[string]*series{}}
	t.groups = t.side.groups(format)
	return t
}

func (t *twin) class() int {
	t.classes++
	return t.classes
}

func (t *twin) text(class int) (text string) {
	at := t.groups[class].rows[t.taken[class]]
	t.taken[class]++
	for before := class; at.successor != 0; {
		symbol := at.successor
		g := t.groups[symbol]
		at = g.rows[at.nth]
		if t.format == 4 && g.form >= 6 {
			before = class
		}
		text += at.text + t.follows(g.token, name("series", before, symbol))
		before = symbol
	}
	if t.format == 4 {
		return strings.TrimPrefix(text, " ")
	}
	return text
}

var layouts = []struct {
	text string
	unit time.Duration
}{
	{"2006-01-02T15:04:05.000000", time.Microsecond},
	{"2006-01-02T15:04:05.000", time.Millisecond},
	{"2006-01-02T15:04:05", time.Second},
	{time.DateTime, time.Second},
	{"2006-01-02T15:04", time.Minute},
	{"2006-01-02 15:04", time.Minute},
	{time.DateOnly, 24 * time.Hour},
	{time.TimeOnly, time.Second},
	{"15:04", time.Minute},
}

// follows is what follows a token's fixed text.
func (t *twin) follows(k token, series string) string {
	switch k.form {
	case 0:
		return ""
	case 1:
		phrase, _ := chosen(t.stream, &t.phrases, "phrases", func() string { return t.text(1) })
		return phrase
	case 2:
		v := t.number(series, t.time*int64(math.Pow10(k.width))/1000)
		digits := fmt.Sprintf("%0*d", k.width+1, max(v, -v))
		whole := len(digits) - k.width
		return "-"[:iverson(v < 0)] + digits[:whole] + "."[:iverson(k.width > 0)] + digits[whole:]
	case 3:
		return fmt.Sprintf("%020d", uint64(t.number(series, 0)))[20-k.width:]
	case 4:
		return fmt.Sprint(t.number(series, t.time))
	case 5:
		unit := layouts[k.width].unit.Microseconds()
		return time.UnixMicro(t.number(series, t.time*1000/unit) * unit).UTC().Format(layouts[k.width].text)
	}
	return t.code(k, series)
}

func alphabetsOf(k token) (alphabets []string) {
	const digits, lower = "0123456789", "abcdefghijklmnopqrstuvwxyz"
	upper := strings.ToUpper(lower)
	x := []string{lower[:6], lower[:6], lower[:6], upper[:6], lower, upper, lower + upper + "+/", lower + upper + "-_"}[k.form-6]
	pattern := map[int]string{6: "xxxxxxxx-xxxx-4xxx-yxxx-xxxxxxxxxxxx", 7: "xxxxxxxx-xxxx-xxxx-xxxx-xxxxxxxxxxxx"}[k.form]
	for _, c := range pattern + strings.Repeat("x", k.width) {
		alphabets = append(alphabets, map[rune]string{'x': digits + x, 'y': "89ab", '4': "4", '-': "-"}[c])
	}
	return alphabets
}

func (t *twin) code(k token, series string) (code string) {
	if age := t.count(series, "ages"); age > 0 {
		return t.codes[len(t.codes)-age]
	}
	for alphabets := alphabetsOf(k); len(code) < len(alphabets); {
		four := alphabets[len(code):min(len(code)+4, len(alphabets))]
		product := 1
		for _, alphabet := range four {
			product *= len(alphabet)
		}
		v := t.uniform(product)
		for _, alphabet := range four {
			code += string(alphabet[v%len(alphabet)])
			v /= len(alphabet)
		}
	}
	t.codes = append(t.codes, code)
	return code
}

func (s *stream) series(tree string) *series {
	n := 1 + s.count("lengths")
	r := &series{basis: s.count("bases"), centre: s.integer("centres"), means: map[uint64]int64{}, ks: map[uint64]int64{}}
	r.last = r.centre
	if n < 8 {
		tree = "short"
	}
	for range n {
		r.errors = append(r.errors, s.integer(tree))
	}
	return r
}

// number is a series' next number. Clock is the entry's time as its form would give it.
func (t *twin) number(series string, clock int64) int64 {
	if t.series[series] == nil {
		t.series[series] = t.side.series(series)
	}
	s := t.series[series]
	entity := t.entity | 1
	usual := s.centre
	if s.ks[entity] > 0 {
		usual = (s.means[entity] + 8) >> 4
	}
	v := []int64{s.centre, s.centre + clock, s.centre + t.before, s.last, usual, usual}[s.basis] + s.errors[0]
	s.errors = s.errors[1:]
	s.ks[entity]++
	d := int64(1)
	if s.basis == 5 {
		d = min(s.ks[entity], 6)
	}
	s.means[entity] += (16*v - s.means[entity]) / d
	s.last = v
	t.before = v
	return v
}
