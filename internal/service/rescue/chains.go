package rescue

import (
	"context"
	"slices"

	"lifeboat/internal/core/server"
	"lifeboat/internal/model/event"
)

// chains numbers a former site's entries in their entities' chains, since no export gives those counts.
//
// An entry's count follows the last one of its chain, and leaves room for every position between them of which nothing is
// known. So it is the true count if the file lacks nothing before it. Otherwise a later file can still fill the gap with rising
// counts, and meanwhile no chart takes the gap for another's.
type chains struct {
	site      Site
	uncounted event.Spans // positions that can never have a record

	last    event.Position // that has been passed
	unknown uint32         // how many of its term's positions so far are neither known nor uncounted
	links   map[event.Entity]link
	page    event.Span
	ahead   []event.Entry // the rest of what the site has of that page
}

// A link is the last entry of a chain.
type link struct{ count, unknown uint32 }

// count gives a line's counts. It must be asked in order of position.
func (c *chains) count(ctx context.Context, line *Line) ([]uint32, error) {
	at := line.Position
	if at.Term != c.last.Term {
		*c = chains{site: c.site, uncounted: c.uncounted, last: event.Position{Term: at.Term}, links: map[event.Entity]link{}}
	}
	for c.page != at.Page() {
		c.passKnown(at)
		if err := c.readNextPage(ctx, at); err != nil {
			return nil, err
		}
	}
	c.passKnown(at)
	e := event.Entry{Event: line.Event, Position: at}
	c.skipTo(at)
	for _, entity := range e.Entities {
		before := c.links[entity]
		e.Counts = append(e.Counts, min(before.count+1+c.unknown-before.unknown, event.MaxSeq))
	}
	if len(c.ahead) == 0 || c.ahead[0].Position != at { // or that entry is passed next
		c.pass(&e)
	} else if slices.Equal(c.ahead[0].Entities, e.Entities) {
		return c.ahead[0].Counts, nil
	}
	return e.Counts, nil
}

// readNextPage reads the next page of which the site has anything, or else that of a position.
func (c *chains) readNextPage(ctx context.Context, at event.Position) (err error) {
	var read func() ([]event.Entry, error)
	err = c.site.Do(ctx, func(s *server.Server) {
		rest := event.Span{Term: at.Term, From: c.page.To + 1, To: at.Seq}
		c.page = at.Page()
		if had := s.EverImported().Within(rest); len(had) > 0 {
			c.page = had[0].Page()
		}
		read = s.PageReader(c.page)
	})
	if err == nil {
		c.ahead, err = read()
	}
	return err
}

// passKnown passes those of the site's entries that come before a position.
func (c *chains) passKnown(at event.Position) {
	for ; len(c.ahead) > 0 && c.ahead[0].Position.Before(at); c.ahead = c.ahead[1:] {
		c.skipTo(c.ahead[0].Position)
		c.pass(&c.ahead[0])
	}
}

// skipTo passes the unknown positions before one.
func (c *chains) skipTo(at event.Position) {
	if between := (event.Span{Term: at.Term, From: c.last.Seq + 1, To: at.Seq - 1}); between.Valid() {
		c.unknown += uint32(between.Len() - c.uncounted.Within(between).Len())
		c.last.Seq = between.To
	}
}

func (c *chains) pass(e *event.Entry) {
	for i, entity := range e.Entities {
		c.links[entity] = link{e.Counts[i], c.unknown}
	}
	c.last = e.Position
}
