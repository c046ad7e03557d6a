package server

import (
	"bytes"
	"encoding/binary"
	"io"
	"slices"

	"lifeboat/internal/core/custody"
	"lifeboat/internal/core/delivery"
	"lifeboat/internal/format/share"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

const (
	// Shares go in messages of about this many bytes, so that a cut link wastes little.
	sharesInMessage = 128 << 10
	// A phone is asked for a sample at one sync in this many.
	sampleEvery = 8
	// After a wrong sample, a phone's shares count again once it has got this many right.
	samplesToClear = 3
)

// A sampleAsked is the symbol that a session has been asked for.
type sampleAsked struct {
	page   custody.Page
	layer  share.Layer
	number int
	count  int // of the share that it is in
}

// sendShares queues a phone's new shares. They are coded off the server's thread, just ahead of the channel.
func (s *Server) sendShares(c *session, gifts []custody.Gift) {
	// A share shows that its positions exist, so it waits until every entry up to there is named on enough phones.
	gifts = slices.DeleteFunc(slices.Clone(gifts), func(g custody.Gift) bool {
		return len(s.replicator.Unnamed().Intersect(event.Spans{g.Page.Span}.FromStart())) > 0
	})
	for len(gifts) > 0 {
		n := 0
		for size := int64(0); n < len(gifts) && size < sharesInMessage; n++ {
			size += gifts[n].Bytes
		}
		s.lanes.Add(c, delivery.Routine, s.sharesDelivery(c.Client.Phone, gifts[:n]))
		gifts = gifts[n:]
	}
}

// sharesDelivery leaves out a page that cannot be read. The phone's next report shows that, and the scrub mends the page.
func (s *Server) sharesDelivery(phone event.PhoneID, gifts []custody.Gift) delivery.Message {
	signer, coders := s.sealer.Signer(), s.coders
	return delivery.Message{Build: func() (wire.Message, error) {
		var m wire.Shares
		for _, gift := range gifts {
			layers, err := coders.Of(gift.Page.Item)
			for layer, count := range append(gift.Counts[:], gift.Large) {
				if err == nil && count > 0 {
					m.Shares = append(m.Shares, layers[layer].Share(phone, count, signer))
				}
			}
		}
		return &m, nil
	}}
}

// askSample now and then asks for a random one of the symbols that a phone reports.
func (s *Server) askSample(c *session, pages custody.Pages) {
	h := c.Client
	notes(h).syncs++
	if !h.Keeps() || len(pages) == 0 || len(notes(h).ownShares) == 0 || notes(h).doubts == 0 && notes(h).syncs%sampleEvery != 0 {
		return
	}
	var dice [6]byte
	if _, err := io.ReadFull(s.cfg.Random, dice[:]); err != nil || !custody.NewTally(pages).Proves(notes(h).ownShares) {
		return
	}
	asked := sampleAsked{page: pages[binary.BigEndian.Uint32(dice[:])%uint32(len(pages))], layer: share.Layers[dice[4]%2]}
	asked.count = notes(h).ownShares.After(notes(h).trims).Count(event.Spans{asked.page.Span}, asked.layer)
	if asked.count == 0 {
		return
	}
	asked.number = int(dice[5]) % asked.count
	state(c).sample = &asked
	s.lanes.Add(c, delivery.Routine, delivery.Ready(&wire.AskSample{Block: asked.page.Block(asked.layer), Number: asked.number}))
}

// onSample checks a symbol against the page, off the server's thread.
func (s *Server) onSample(c *session, m *wire.Sample) {
	asked, phone, coders := state(c).sample, c.Client.Phone, s.coders
	if asked == nil {
		return
	}
	state(c).sample = nil
	s.later(func() func() {
		layers, err := coders.Of(asked.page.Item)
		if err != nil {
			return func() {}
		}
		right := bytes.Equal(m.Symbol, layers[asked.layer].Symbol(phone, asked.number))
		return func() { s.sampled(c, asked, right) }
	})
}

// sampled stops counting the shares of a phone that has got a sample wrong, and sends that share again.
func (s *Server) sampled(c *session, asked *sampleAsked, right bool) {
	h := c.Client
	if right {
		notes(h).doubts = max(0, notes(h).doubts-1)
		return
	}
	notes(h).doubts = samplesToClear
	if !c.Closed && c.Fenced {
		gift := custody.Gift{Page: asked.page}
		gift.Counts[asked.layer] = asked.count
		s.sendShares(c, []custody.Gift{gift})
	}
}
