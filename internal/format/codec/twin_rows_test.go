package codec_test

import (
	"cmp"
	"slices"
)

// This file is the twin's "The vocabulary", "The rows" and "Variants".

type token struct {
	text        string
	form, width int
}

// A group is a symbol and its rows.
type group struct {
	token
	rows []row
}

type row struct {
	text      string // as it is spelt
	successor int
	nth       int // which of the successor's rows comes next
}

func (s *stream) form(of string) (t token) {
	t.form = s.count(of, "form")
	if slices.Contains([]int{2, 3, 5}, t.form) || t.form >= 8 {
		t.width = s.count(of, "width")
	}
	return t
}

func (s *stream) letter(vocabulary string, known *[]int, contexts ...uint64) int {
	letter, _ := chosen(s, known, vocabulary, func() int { return s.uniform(257) }, contexts...)
	return letter
}

func (s *stream) tokens(n int) (tokens []token) {
	var before token
	var letters []int
	shared := 0
	for range n {
		t := before
		if !s.flag("sameForm") {
			t = s.form("tokens")
		}
		shared = s.count("shared", min(shared/2, 5))
		t.text = before.text[:shared]
		for {
			padded := "\x00\x00" + t.text
			h := int(padded[len(padded)-2])<<8 | int(padded[len(padded)-1])
			contexts := []uint64{pair(2, h), pair(1, h&255)}
			if len(t.text) == shared && len(before.text) > shared {
				contexts = []uint64{pair(0, int(before.text[shared]))}
			}
			letter := s.letter("letters", &letters, contexts...)
			if letter == 256 {
				break
			}
			t.text += string([]byte{byte(letter)})
		}
		tokens = append(tokens, t)
		before = t
	}
	return tokens
}

// groups reads the vocabulary and the rows, and returns the groups by symbol.
func (s *stream) groups(format byte) []group {
	classes := s.count("sizes")
	tokens := s.tokens(s.count("sizes"))
	groups := make([]group, 1+classes)
	left := make([]int, 1+classes)
	for class := 1; class <= classes; class++ {
		groups[class].rows = make([]row, s.count("counts", 0))
		left[0] += len(groups[class].rows)
	}
	for _, t := range tokens {
		groups = append(groups, group{t, slices.Repeat([]row{{text: t.text}}, s.count("counts", 1+iverson(len(t.text) < 6)))})
	}
	slices.SortStableFunc(groups[1+classes:], func(a, b group) int { return cmp.Compare(len(b.rows), len(a.rows)) })
	for _, g := range groups[1+classes:] {
		left = append(left, len(g.rows))
	}
	times := make([]int, len(groups))
	for _, g := range groups {
		for i, successor := range s.successors(len(g.rows), left) {
			g.rows[i].successor = successor
			g.rows[i].nth = times[successor]
			times[successor]++
		}
	}
	var inserted []int
	for _, g := range groups[1+classes:] {
		if c := len(g.rows); format == 4 && g.form == 0 && c >= 2 && s.flag("varies", min(length(c-2), 7), min(len(g.text), 7)) {
			s.variants(g, &inserted)
		}
	}
	return groups
}

type member struct{ symbol, count, weight int }

func (s *stream) successors(rows int, left []int) (successors []int) {
	var members []*member
	var m *member // the last successor
	var repeats, returns, draws int
	for i := range rows {
		outside := slices.Clone(left)
		inside := make([]int, len(members))
		for place, other := range members {
			outside[other.symbol] = 0
			inside[place] = other.weight * iverson(other != m && left[other.symbol] > 0)
		}
		again := i > 0 && left[m.symbol] > 0
		if again && sum(inside)+sum(outside) > 0 {
			again = s.flag("again", repeats&15, min(length(i)-length(m.count), 7), min(m.count-1, 2), left[m.symbol] < 3)
			repeats = repeats<<1 | iverson(again)
		}
		stays := sum(inside) > 0
		if n := len(members); !again && stays && sum(outside) > 0 {
			stays = s.flag("stays", min(length(n)-1, 7), min(length(4*draws/n), 7), returns&3)
			returns = returns<<1 | iverson(stays)
		}
		switch {
		case again:
		case stays:
			m = members[s.draw(inside)]
			m.weight += 4
			draws++
		default:
			symbol := s.draw(outside)
			m = &member{symbol: symbol, weight: 3 + 256*left[symbol]/sum(outside)}
			members = append(members, m)
		}
		m.count++
		left[m.symbol]--
		successors = append(successors, m.symbol)
	}
	return successors
}

func (s *stream) variants(g group, inserted *[]int) {
	var texts []string
	var weights []int
	recent := 0
	for i := range g.rows {
		n, w := len(weights), sum(weights)
		isHead := s.flag("isHead", (8*w+2)/(i+1), min(length(i)/2, 2), recent&7)
		recent = recent<<1 | iverson(!isHead)
		switch {
		case isHead:
		case n == 0 || s.flag("isNew", min(length(n)-1, 7), min(length(4*(w-n)/n), 7)):
			texts = append(texts, s.edited(g.text, inserted))
			weights = append(weights, 1)
			g.rows[i].text = texts[n]
		default:
			variant := s.draw(weights)
			weights[variant]++
			g.rows[i].text = texts[variant]
		}
	}
}

func (s *stream) edited(head string, inserted *[]int) string {
	var out []byte
	var history, edit, a int
	for {
		r := len(head) - a
		p := min(r, 6)
		if a < 2 && r > 0 {
			p = 7 + a
		}
		odds := name("byPlace", history, iverson(edit != 0)+iverson(edit == 3), p)
		if history == 2 && r > 0 {
			odds = name("byLetter", head[a]%32)
		}
		for edit = 0; edit < 6 && !s.flag(odds, edit); {
			edit++
		}
		switch {
		case edit == 2 || edit == 0 && r == 0:
			return string(out)
		case edit == 0:
			out = append(out, head[a])
		case edit == 1 && a == 0:
			history = max(history, 1)
		case edit == 1:
			history = 2
		case edit == 3:
			out = append(out, head[a]^32)
			history = max(history, 1)
		case edit == 4:
			out = append(out, head[a+1], head[a])
			history = 3
		default:
			out = append(out, byte(s.letter("inserted", inserted)))
			history = 3
		}
		a += []int{1, 1, 0, 1, 2, 1, 0}[edit]
	}
}
