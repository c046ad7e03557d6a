package phone

import (
	"errors"
	"slices"
	"time"

	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/clock"
)

const (
	// An answer about history that the server has not read for this long is dropped. The server can ask again.
	keepAnswerFor = 5 * time.Second
	// The server has one transfer going down in each of its lanes, and the ends of others may be waiting for its disk.
	maxDownloads = 256
)

// transfers is the long messages that are crossing one connection.
type transfers struct {
	answers   []*answer // about history; the least recently read first
	batch     *answer   // of the outbox
	moreAfter bool      // another batch waits behind that one
	declared  int       // how many unsent writes the last report counted
	hurried   bool      // the server has been told of a write since then
	downloads map[uint32]*download
}

// An answer is a message that the server reads in pieces.
type answer struct {
	transfer uint32
	data     []byte
	read     time.Duration
	keepFor  time.Duration // after that
	dated    bool          // a tick has come since it was made, which may have taken long
}

type download struct {
	wire.Assembly
	paired time.Duration // when the first chunk of a pair came
	inPair bool
}

func (t *transfers) busy() bool { return len(t.answers)+len(t.downloads) > 0 || t.batch != nil }

// forgetAnswers drops those that the server has stopped reading.
func (t *transfers) forgetAnswers(now clock.Now) {
	for _, a := range t.answers {
		if !a.dated {
			a.dated = true
			a.read = now.Mono
		}
	}
	t.answers = slices.DeleteFunc(t.answers, func(a *answer) bool { return now.Mono-a.read > a.keepFor })
}

// answer starts to send a message about history.
func (p *Phone) answer(now clock.Now, first wire.Read, m wire.Message) {
	p.answerFor(keepAnswerFor, now, first, m)
}

// answerFor is answer for a message that is kept for so long after each read.
func (p *Phone) answerFor(keep time.Duration, now clock.Now, first wire.Read, m wire.Message) {
	l := p.link
	a := &answer{transfer: first.Transfer, data: wire.Encode(m), keepFor: keep}
	l.answers = append(slices.Delete(l.answers, 0, max(0, len(l.answers)+1-wire.MaxAnswers)), a)
	p.serveRead(now, first, a, new(wire.SumOf(a.data)))
}

// answerWithBatch starts to send a batch of the outbox.
func (p *Phone) answerWithBatch(now clock.Now, first wire.Read, batch *wire.Submit) {
	l := p.link
	l.batch = &answer{transfer: first.Transfer, data: wire.Encode(batch)}
	l.moreAfter = batch.More
	l.waiting = true
	p.serveRead(now, first, l.batch, new(wire.SumOf(l.batch.data)))
}

func (p *Phone) onRead(now clock.Now, r *wire.Read) {
	l := p.link
	i := slices.IndexFunc(l.answers, func(a *answer) bool { return a.transfer == r.Transfer })
	switch {
	case i >= 0:
		p.serveRead(now, *r, l.answers[i], nil)
	case l.batch != nil && l.batch.transfer == r.Transfer:
		p.serveRead(now, *r, l.batch, nil)
	default:
		p.send(&wire.Chunk{Transfer: r.Transfer})
	}
}

// serveRead sends some of an answer, and drops it if that was its end.
func (p *Phone) serveRead(now clock.Now, r wire.Read, a *answer, sum *wire.Sum) {
	l := p.link
	chunks := wire.Chunks(r, a.data)
	chunks[0].Sum = sum
	for _, c := range chunks {
		p.send(c)
	}
	ended := r.From+r.Bytes >= len(a.data)
	a.read = now.Mono
	if a != l.batch {
		l.answers = slices.DeleteFunc(l.answers, func(other *answer) bool { return other == a })
		if !ended {
			l.answers = append(l.answers, a)
		}
	} else if ended {
		l.batch = nil
		l.waiting = l.moreAfter
	}
}

func (p *Phone) onChunk(now clock.Now, c *wire.Chunk) error {
	d, err := p.link.downloadOf(c, &p.begun)
	if err != nil {
		return err
	}
	switch {
	case c.More:
		d.paired = now.Mono
	case d.inPair:
		p.send(&wire.Got{Transfer: c.Transfer, Spread: (now.Mono - d.paired).Microseconds()})
	default:
		p.send(&wire.Got{Transfer: c.Transfer})
	}
	d.inPair = c.More
	m, err := d.Add(c)
	if m == nil {
		return err
	}
	delete(p.link.downloads, c.Transfer)
	if _, nested := m.(*wire.Chunk); nested {
		return errors.New("a chunk inside a chunk")
	}
	return p.dispatch(now, m)
}

func (t *transfers) downloadOf(c *wire.Chunk, earlier *begun) (*download, error) {
	if d := t.downloads[c.Transfer]; d != nil {
		return d, nil
	}
	bytes := 0
	for _, d := range t.downloads {
		bytes += d.Len()
	}
	if len(t.downloads) >= maxDownloads || bytes > 4*wire.MaxTransfer {
		return nil, errors.New("too many transfers at once")
	}
	if t.downloads == nil {
		t.downloads = map[uint32]*download{}
	}
	t.downloads[c.Transfer] = &download{Assembly: earlier.take(c)}
	return t.downloads[c.Transfer], nil
}
