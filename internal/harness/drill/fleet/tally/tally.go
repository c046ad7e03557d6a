// Package tally judges a site whose phones and server are on different machines, from summaries small enough to
// carry. Phones keep a Diary of what they wrote and were told, the server's machine counts the export, and Compare
// holds one against the other.
package tally

import (
	"hash/fnv"
	"io"
	"strconv"
	"strings"

	"lifeboat/internal/harness/drill/judge"
	"lifeboat/internal/model/event"
)

// A Sum stands for the first Count writes of one boot of one phone, or for the total of several such.
type Sum struct {
	Count  int    `json:"n"`
	Digest uint32 `json:"d"` // of their contents, in order
	Places uint32 `json:"p"` // of their positions
}

func (s *Sum) add(other Sum) {
	s.Count += other.Count
	s.Digest += other.Digest
	s.Places += other.Places
}

// mix is the finalizer of SplitMix64 over two words, cut to 32 bits.
func mix(a, b uint64) uint32 {
	x := a*0x9e3779b97f4a7c15 + b
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return uint32(x ^ x>>31)
}

func place(counter uint32, p event.Position) uint32 {
	return mix(uint64(p.Term), uint64(counter)<<32|uint64(p.Seq))
}

// bootKey names a boot, and its phone, so that an event under the wrong author belongs to no boot.
func bootKey(phone int, id event.ID) string {
	short := fnv.New32a()
	_, _ = io.WriteString(short, id.OfBoot().String()) // a hash takes every write
	return strconv.Itoa(phone) + "." + strconv.FormatUint(uint64(short.Sum32()), 36)
}

// An Export sums up a server's export.
type Export struct {
	Events int `json:"events"`
	// Sums has each boot's unbroken run from its first write. Once folded, it has each crew's total.
	Sums map[string]Sum `json:"sums"`
	// Strays counts, under the same keys, the writes that follow a hole.
	Strays map[string]int `json:"strays,omitempty"`

	Duplicated int `json:"duplicated,omitempty"`
	Reordered  int `json:"reordered,omitempty"`
	Unreadable int `json:"unreadable,omitempty"`
}

// A thread is one boot's events, as far as the export has been read.
type thread struct {
	Sum
	phone, strays int
	highest       uint32
	seen          []bool // by counter
}

type counter struct {
	Export
	threads map[event.ID]*thread
	last    judge.Line
}

// Count reads an export. If crews is not zero, boots are folded into that many sums, by phone number.
func Count(export io.Reader, crews int) (Export, error) {
	c := counter{Export: Export{Sums: map[string]Sum{}, Strays: map[string]int{}}, threads: map[event.ID]*thread{}}
	err := judge.ScanExport(export, c.take)
	for boot, t := range c.threads {
		key := bootKey(t.phone, boot)
		if crews > 0 {
			key = strconv.Itoa(t.phone % crews)
		}
		sum := c.Sums[key]
		sum.add(t.Sum)
		c.Sums[key] = sum
		if t.strays > 0 {
			c.Strays[key] += t.strays
		}
	}
	return c.Export, err
}

// mostWrites bounds a boot's counter, so that a wild one costs no memory.
const mostWrites = 1 << 24

func (c *counter) take(l judge.Line) {
	phone, err := strconv.Atoi(strings.TrimPrefix(l.Author, "phone-"))
	boot := l.ID.OfBoot()
	n := l.ID.Counter
	if c.threads[boot] == nil && l.Err == nil && err == nil {
		c.threads[boot] = &thread{phone: phone}
	}
	t := c.threads[boot]
	if l.Err != nil || err != nil || t.phone != phone || n > mostWrites {
		c.Unreadable++
		return
	}
	t.seen = append(t.seen, make([]bool, max(0, int(n)+1-len(t.seen)))...)
	if t.seen[n] {
		c.Duplicated++
		return
	}
	// Positions may fall only where an event whose first stamp is lost stands ahead of its phone's next.
	if n < t.highest || l.Position == c.last.Position || l.Position.Before(c.last.Position) && l.ID.Phone != c.last.ID.Phone {
		c.Reordered++
	}
	c.Events++
	c.last = l
	t.seen[n] = true
	t.highest = max(t.highest, n)
	if int(n) != t.Count+1 {
		t.strays++
		return
	}
	t.Sum = Sum{Count: int(n), Digest: mix(uint64(t.Digest), l.Digest), Places: t.Places + place(n, l.Position)}
}
