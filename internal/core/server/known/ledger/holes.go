package ledger

import (
	"slices"

	"lifeboat/internal/model/event"
)

// A HoleVisitor is shown one entry that is named and has no body, and one of its charts.
// The entry lacks its Seen, and must not be kept.
type HoleVisitor func(chart event.Entity, hole *event.Entry)

// HolesByChart visits each hole once for each of its charts. It goes page by page, and through each chart's holes in
// position order. That is how a decoded page lies, so it costs a fifth of putting them all in order.
func (v *View) HolesByChart(visit HoleVisitor) error {
	var rows []byte
	var held []bool
	for _, s := range v.decodedPages {
		if s.heldCount == s.known.Len() {
			continue
		}
		var err error
		c, filed := v.files.baseContents(s)
		byRows := filed && len(c.Borrowed) == 0
		if byRows {
			rows, err = c.readAll(v.files.fileCache, rows)
		}
		if !byRows || err != nil {
			err = v.holesOfEntries(s, visit)
		} else {
			held = s.markHeld(held)
			err = s.holesOfRows(c, rows, held, visit)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// markHeld says of each position of the page whether its body is held. It reuses the slice.
func (s *decodedPage) markHeld(held []bool) []bool {
	held = slices.Grow(held[:0], s.page.Len())[:s.page.Len()]
	clear(held)
	for _, span := range s.held {
		for seq := span.From; seq <= span.To; seq++ {
			held[seq-s.page.From] = true
		}
	}
	return held
}

func (s *decodedPage) holesOfRows(c *contents, rows []byte, held []bool, visit HoleVisitor) error {
	r := rowReader{skipSeen: true}
	named := c.entities()
	var e event.Entry
	for place := range named {
		from, to := c.bounds(uint32(place))
		for r.start(rows[from:to], named[place:place+1:place+1]); r.more(); {
			flags, seq := r.head()
			if seq < s.page.From || seq > s.page.To {
				r.fail()
			}
			r.entry(&e, flags, c)
			if !r.bad && !held[seq-s.page.From] {
				visit(named[place], &e)
			}
		}
	}
	return r.err()
}

func (v *View) holesOfEntries(s *decodedPage, visit HoleVisitor) error {
	entries, err := v.files.entries(s)
	for i := range entries {
		if e := &entries[i]; e.Body == nil {
			for _, entity := range e.Entities {
				visit(entity, e)
			}
		}
	}
	return err
}
