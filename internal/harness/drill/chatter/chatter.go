// Package chatter counts what phones say and hear, by the kind of message. The radio sees only TLS, so it cannot.
package chatter

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"sync"

	"lifeboat/internal/host/transport"
)

// A Way is where a message goes, as the phone that dialled sees it.
type Way string

// The ways. What goes between two phones crosses the air twice.
const (
	ToServer   Way = "to_server"
	FromServer Way = "from_server"
	ToPhone    Way = "to_phone"
	FromPhone  Way = "from_phone"
)

// These are counted as kinds, though they are no messages of the protocol. Their bytes are not counted.
const (
	Dial   = "(dial)"
	Link   = "(link)" // a dial that was answered, and so cost a TLS handshake
	Search = "(search)"
)

// A Row adds up the messages of one kind that went one way. Its bytes are without TLS and framing.
type Row struct {
	Way      Way    `json:"way"`
	Kind     string `json:"kind"`
	Messages int64  `json:"messages"`
	Bytes    int64  `json:"bytes"`
}

// A Table has a row for each kind and way, with the most bytes first.
type Table []Row

type heading struct {
	way  Way
	kind string
}

// A Meter is one site's count. It is safe for concurrent use, and its zero value is ready.
type Meter struct {
	mu   sync.Mutex
	rows map[heading]Row
}

// Count adds one message.
func (m *Meter) Count(way Way, kind string, bytes int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.rows == nil {
		m.rows = map[heading]Row{}
	}
	row := m.rows[heading{way, kind}]
	m.rows[heading{way, kind}] = Row{Way: way, Kind: kind, Messages: row.Messages + 1, Bytes: row.Bytes + int64(bytes)}
}

// Since gives what has been counted after an earlier reading. With nil, that is everything.
func (m *Meter) Since(earlier Table) (table Table) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, row := range m.rows {
		if i := slices.IndexFunc(earlier, func(r Row) bool { return r.Way == row.Way && r.Kind == row.Kind }); i >= 0 {
			row.Messages -= earlier[i].Messages
			row.Bytes -= earlier[i].Bytes
		}
		if row.Messages > 0 {
			table = append(table, row)
		}
	}
	slices.SortFunc(table, func(a, b Row) int {
		return cmp.Or(cmp.Compare(b.Bytes, a.Bytes), cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Way, b.Way))
	})
	return table
}

// Watch counts all that crosses a link which a phone has dialled.
func (m *Meter) Watch(link transport.Link, out, in Way) transport.Link {
	m.Count(out, Link, 0)
	count := func(way Way) func(Message) {
		return func(message Message) { m.Count(way, message.Kind, len(message.Data)) }
	}
	return Tap(link, count(out), count(in))
}

// Heaviest describes the few rows with the most bytes.
func (t Table) Heaviest() string {
	const shown = 4
	var parts []string
	for _, row := range t[:min(len(t), shown)] {
		parts = append(parts, fmt.Sprintf("%s %s %.1f MB in %d", row.Kind, strings.ReplaceAll(string(row.Way), "_", " "), float64(row.Bytes)/1e6, row.Messages))
	}
	return strings.Join(parts, "; ")
}
