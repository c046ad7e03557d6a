// Package chatter counts what phones say and hear, and its airtime, by the kind of message. The radio sees only TLS, so it cannot.
package chatter

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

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
	Way      Way     `json:"way"`
	Kind     string  `json:"kind"`
	Messages int64   `json:"messages"`
	Bytes    int64   `json:"bytes"`
	AirS     float64 `json:"air_s"` // with all that the radio adds, on every hop
}

// A Table has a row for each kind and way, with the most airtime first.
type Table []Row

type heading struct {
	way  Way
	kind string
}

// A Meter is one site's count. It is safe for concurrent use, and its zero value is ready.
type Meter struct {
	mu       sync.Mutex
	rows     map[heading]Row
	accounts map[*account]bool // of the open links
}

// Count adds one message.
func (m *Meter) Count(way Way, kind string, bytes int) {
	m.add(Row{Way: way, Kind: kind, Messages: 1, Bytes: int64(bytes)})
}

func (m *Meter) add(more Row) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.rows == nil {
		m.rows = map[heading]Row{}
	}
	row := m.rows[heading{more.Way, more.Kind}]
	more.Messages += row.Messages
	more.Bytes += row.Bytes
	more.AirS += row.AirS
	m.rows[heading{more.Way, more.Kind}] = more
}

// Since gives what has been counted after an earlier reading. With nil, that is everything.
func (m *Meter) Since(earlier Table) (table Table) {
	m.mu.Lock()
	open := slices.Collect(maps.Keys(m.accounts))
	m.mu.Unlock()
	for _, a := range open {
		a.settle()
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, row := range m.rows {
		if i := slices.IndexFunc(earlier, func(r Row) bool { return r.Way == row.Way && r.Kind == row.Kind }); i >= 0 {
			row.Messages -= earlier[i].Messages
			row.Bytes -= earlier[i].Bytes
			row.AirS -= earlier[i].AirS
		}
		if row.Messages > 0 || row.AirS > 0 {
			table = append(table, row)
		}
	}
	slices.SortFunc(table, func(a, b Row) int {
		return cmp.Or(cmp.Compare(b.AirS, a.AirS), cmp.Compare(b.Bytes, a.Bytes), cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Way, b.Way))
	})
	return table
}

// Watch counts all that crosses a link which a phone has dialled, and shares out the airtime on its bill.
func (m *Meter) Watch(link transport.Link, out, in Way, bill Bill) transport.Link {
	m.Count(out, Link, 0)
	sent := &account{meter: m, way: out, airtime: bill.Sent}
	received := &account{meter: m, way: in, inbound: true, airtime: bill.Received}
	sent.open()
	received.open()
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.accounts == nil {
		m.accounts = map[*account]bool{}
	}
	m.accounts[sent] = true
	m.accounts[received] = true
	return watched{Tap(link, sent.written, received.read), [...]*account{sent, received}}
}

// A Bill gives a link's airtime so far, in each direction.
type Bill interface {
	Sent() time.Duration
	Received() time.Duration
}

type watched struct {
	transport.Link
	accounts [2]*account
}

func (w watched) Close() error {
	for _, a := range w.accounts {
		a.settle()
		a.meter.mu.Lock()
		delete(a.meter.accounts, a)
		a.meter.mu.Unlock()
	}
	return w.Link.Close()
}

// Heaviest describes the few rows with the most airtime.
func (t Table) Heaviest() string {
	const shown = 6
	var parts []string
	for _, row := range t[:min(len(t), shown)] {
		way := strings.ReplaceAll(string(row.Way), "_", " ")
		parts = append(parts, fmt.Sprintf("%s %s %.1f s, %.1f MB in %d", row.Kind, way, row.AirS, float64(row.Bytes)/1e6, row.Messages))
	}
	return strings.Join(parts, "; ")
}

// A Spell is what was said in a few seconds.
type Spell struct {
	UntilS   float64 `json:"until_s"`
	Messages Table   `json:"messages"`
}
