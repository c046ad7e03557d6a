package workload

import (
	"math/rand/v2"
	"strconv"
	"time"
)

// Zero is the date that generated bodies give to t = 0. A site's calendar must agree, or all its blood has expired.
var Zero = time.Date(2026, time.March, 14, 3, 0, 0, 0, time.UTC)

// A body builds one JSON object at a time. No phrase needs escaping.
type body struct {
	random *rand.Rand
	t      float64
	json   []byte
	draft  []byte
}

func (b *body) begin(t float64) {
	b.t = t
	b.json = b.json[:0]
}

func (b *body) end() []byte {
	b.json[0] = '{' // in place of the first field's comma
	return append(b.json, '}')
}

func (b *body) key(name string) []byte {
	return append(append(append(b.json, `,"`...), name...), `":`...)
}

func (b *body) text(name, value string) {
	b.json = append(append(append(b.key(name), '"'), value...), '"')
}

func (b *body) number(name string, value float64) {
	b.json = strconv.AppendFloat(b.key(name), value, 'f', -1, 64)
}

func (b *body) flag(name string, value bool) { b.json = strconv.AppendBool(b.key(name), value) }

// time adds a time this many seconds from the write's own.
func (b *body) time(name string, offsetS float64) {
	at := Zero.Add(time.Duration(b.t+offsetS) * time.Second)
	b.json = append(at.AppendFormat(append(b.key(name), '"'), time.RFC3339), '"')
}

func (b *body) phrase(rule string) string { return string(phrases()[rule].expand(nil, b.random)) }

// choose fills a field from the rule of the same name.
func (b *body) choose(name string) { b.text(name, b.phrase(name)) }

// sometimes adds a short note to a share of the writes.
func (b *body) sometimes(share float64, rule string) {
	if b.random.Float64() < share {
		b.prose("note", rule, 1)
	}
}
