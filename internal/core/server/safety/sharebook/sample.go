package sharebook

import (
	"bytes"
	"encoding/binary"
	"io"
	"slices"

	"lifeboat/internal/core/server/air/delivery"
	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/core/server/safety/shareplan"
	"lifeboat/internal/format/share"
	"lifeboat/internal/format/wire"
)

const (
	// A phone is asked for a sample at one sync in this many.
	sampleEvery = 8
	// After a wrong sample, a phone's shares count again once it has got this many right.
	samplesToClear = 3
)

// A sampleAsked is the symbol that a session has been asked for.
type sampleAsked struct {
	page   shareplan.Page
	layer  share.Layer
	number int
	count  int // of the share that it is in
}

// AskSample is called at each sync. Now and then it asks for a random one of the symbols that the phone reports.
func (s *Shares) AskSample(c *clients.Session, pages shareplan.Pages) {
	phone := s.accounts.phones.Of(c.Client)
	phone.syncs++
	due := phone.doubts > 0 || phone.syncs%sampleEvery == 0
	if !due || !c.Client.Keeps() || len(phone.shares)+len(phone.large.shares) == 0 {
		return
	}
	var dice [6]byte
	if _, err := io.ReadFull(s.random, dice[:]); err != nil {
		return
	}
	which := binary.BigEndian.Uint32(dice[:])
	var asked sampleAsked
	if len(phone.shares) == 0 || len(phone.large.shares) > 0 && dice[4]&2 != 0 {
		asked = s.largeSample(phone, which)
	} else {
		asked = pageSample(phone, pages, which, share.Layers[dice[4]%2])
	}
	if asked.count == 0 {
		return
	}
	asked.number = int(dice[5]) % asked.count
	s.sessions.Of(c).sample = &asked
	s.lanes.Add(c, delivery.Routine, delivery.Ready(&wire.AskSample{Block: asked.page.Block(asked.layer), Number: asked.number}))
}

// pageSample picks a phone's share of a page. Its count is zero if there is none that is known to be of this server's seal.
func pageSample(phone *account, pages shareplan.Pages, which uint32, layer share.Layer) sampleAsked {
	if len(pages) == 0 || !shareplan.NewTally(pages).Proves(phone.shares) {
		return sampleAsked{}
	}
	page := pages[which%uint32(len(pages))]
	return sampleAsked{page: page, layer: layer, count: phone.shares.After(phone.trims).OfBlock(page.Span, layer)}
}

// largeSample is the same for a large body.
func (s *Shares) largeSample(phone *account, which uint32) sampleAsked {
	bodies := s.accounts.history.Runs.Large()
	album := shareplan.NewAlbum(bodies)
	held := slices.Collect(album.Within(phone.large.shares.Spans()))
	if len(held) == 0 || !album.Proves(phone.large.shares) {
		return sampleAsked{}
	}
	body := bodies[held[which%uint32(len(held))]]
	return sampleAsked{page: shareplan.Page{Item: body}, layer: share.Large, count: phone.large.shares.OfBlock(body.Span, share.Large)}
}

// Sampled is the result of comparing a phone's symbol with the page.
type Sampled struct {
	session  *clients.Session
	asked    *sampleAsked
	compared bool // the page could be read
	right    bool
}

// CheckSample returns a job that checks a phone's answer, or nil if it was asked for none. The caller passes the result
// to FinishSample.
func (s *Shares) CheckSample(c *clients.Session, m *wire.Sample) func() Sampled {
	asked := s.sessions.Of(c).sample
	if asked == nil {
		return nil
	}
	s.sessions.Of(c).sample = nil
	phone := c.Client.Member.Phone
	coders := s.coders
	return func() Sampled {
		layers, err := coders.Of(asked.page.Item)
		if err != nil {
			return Sampled{}
		}
		right := bytes.Equal(m.Symbol, layers[asked.layer].Symbol(phone, asked.number))
		return Sampled{session: c, asked: asked, compared: true, right: right}
	}
}

// FinishSample stops counting the shares of a phone that has got a sample wrong, and sends that share again.
func (s *Shares) FinishSample(result Sampled) {
	if !result.compared {
		return
	}
	c := result.session
	phone := s.accounts.phones.Of(c.Client)
	if result.right {
		phone.doubts = max(0, phone.doubts-1)
		return
	}
	phone.doubts = samplesToClear
	if !c.Closed && c.Fenced {
		gift := shareplan.Gift{Page: result.asked.page}
		if result.asked.layer == share.Large {
			gift.Large = result.asked.count
		} else {
			gift.Counts[result.asked.layer] = result.asked.count
		}
		s.Send(c, []shareplan.Gift{gift})
	}
}
