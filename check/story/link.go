//go:build unix

package story

import (
	"context"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"net/http"
	"time"

	"lifeboat/check/client"
	"lifeboat/check/record"
)

// A lifetime is how many bytes a link carries in one direction.
type lifetime struct{ least, most float64 }

// draw makes each order of magnitude as likely as the next.
func (l lifetime) draw(random *rand.Rand) int64 {
	return int64(l.least * math.Pow(l.most/l.least, random.Float64()))
}

// linksAreCut rebuilds the site over links that do not last.
func (s *site) linksAreCut() {
	s.behindRelay(lifetime{100, 1e6}, func(v *server) {
		time.Sleep(15 * time.Second)
		s.expect(1, "a rebuild ends although every link keeps being cut", s.await(v, inState(record.Whole)))
	})
}

// linksAreTooShort leaves a piece of history, and a write in an outbox, that no one link can carry.
func (s *site) linksAreTooShort() {
	phones := s.draw(len(s.phones))
	author := phones[0]
	others := phones[1:]
	must(others[0].reaches(others[0].write("P-large", s.largeBody(bodyLimit), ""), record.Safe))
	s.servers[0].kill()
	resumed := author.write("P-resumed", s.largeBody(bodyLimit), "")
	must(author.reaches(resumed, record.Local))
	s.behindRelay(lifetime{100e3, 1e6}, func(v *server) {
		for _, p := range others { // the author's next writes wait for the large one's receipt
			stamped := p.reaches(p.write("P-1", `{}`, ""), record.Stamped, record.Safe)
			s.expect(5, "history that is slow to get through does not hold up new writes", stamped)
		}
		const claim = "an upload that is cut goes on where it stopped"
		s.expect(1, claim, s.await(v, inState(record.Whole)))
		s.expect(1, claim, s.answers(v.api, "charts/patient/P-resumed", http.StatusOK))
		s.carries(author, resumed)
		s.carries(others[1], others[1].write("P-large", s.largeBody(bodyLimit), ""))
	})
}

// carries expects a write that is larger than any link, and its phone's next one, to go all the way.
func (s *site) carries(p *phone, large client.Write) {
	next := p.write("P-1", `{}`, "")
	s.expect(5, "a write that is larger than any link gets its receipt", p.reaches(large, record.Stamped, record.Safe))
	s.expect(5, "a write that is larger than any link does not hold up its phone's next", p.reaches(next, record.Stamped, record.Safe))
	s.expect(1, "a write that is larger than any link becomes safe", p.reaches(large, record.Safe))
}

// behindRelay replaces the server with a blank one that phones reach only through a relay. It listens at the second
// server's address, which the outside system reads directly, and which no phone may have learned yet.
func (s *site) behindRelay(life lifetime, meanwhile func(*server)) {
	front := s.servers[0]
	back := s.servers[1]
	s.destroy(front)
	s.pause(3 * time.Second)
	listener := get(net.Listen("tcp", front.address))
	seed := s.random.Uint64()
	stop := background(s.ctx, func(ctx context.Context) { s.relay(ctx, listener, back.address, seed, life) })
	defer stop()
	s.serve(back, "--url", front.api.URL)
	meanwhile(back)
	s.destroy(back)
	stop()
	s.serve(front)
	s.recovers(front)
}

// relay passes connections on until ctx ends. At the end of its life, each is cut or, rarely, hangs.
func (s *site) relay(ctx context.Context, listener net.Listener, to string, seed uint64, life lifetime) {
	context.AfterFunc(ctx, func() { listener.Close() })
	random := rand.New(rand.NewPCG(seed, 3))
	for {
		near, err := listener.Accept()
		if err != nil {
			return
		}
		far, err := net.Dial("tcp", to)
		if err != nil {
			near.Close()
			continue
		}
		link, cut := context.WithCancel(ctx)
		context.AfterFunc(link, func() { near.Close(); far.Close() })
		hangs := random.IntN(8) == 0
		pass := func(dst, src net.Conn, bytes int64) {
			_, err := io.CopyN(dst, src, bytes)
			if err == nil {
				s.fault(record.Fault{What: "link cut"})
			}
			if err != nil || !hangs {
				cut()
			}
		}
		go pass(far, near, life.draw(random))
		go pass(near, far, life.draw(random))
	}
}
