package phone

import (
	"errors"
	"slices"

	"lifeboat/internal/event"
	"lifeboat/internal/share"
	"lifeboat/internal/stock"
	"lifeboat/internal/store"
)

// Shares is the symbols that the phone holds.
func (p *Phone) Shares() *share.Store { return p.shares }

// sharesOf is the phone's shares of one layer of some positions in a page.
func (p *Phone) sharesOf(spans event.Spans, layer share.Layer) []share.Item {
	if len(spans) == 0 {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(p.shares.InPage(spans[0].Page())), func(it share.Item) bool {
		return it.Block.Layer != layer || !spans.Overlaps(it.Block.Span)
	})
}

// readShare gets a share. One that is proved damaged is dropped and reported, so that a server makes it again.
func (p *Phone) readShare(it share.Item) (share.Share, error) {
	s, err := p.shares.Read(it)
	if errors.Is(err, store.ErrUnreadable) {
		p.shareUnread = true
	} else if err != nil {
		p.shares.Remove(it.Block)
		p.noteDamage(stock.Item{Span: it.Block.Span}.Fault(err))
		p.stockShrank()
	}
	return s, err
}
