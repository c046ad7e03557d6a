package shareplan

import (
	"flag"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"lifeboat/internal/format/runstore"
	"lifeboat/internal/format/share"
	"lifeboat/internal/model/event"
)

var wholeMission = flag.Bool("whole-mission", false, "plan 30,000 pictures on 250 phones, at an eighth of the bytes")

// An albumMission plays the plans of a site's pictures a week at a time. No byte is made or sent.
type albumMission struct {
	bodies []runstore.Item
	phones [][]int // each one's symbols of each body
	room   int64
	pages  Growth
	inCare event.Spans
	sent   int64
}

func (m *albumMission) holdings(phone int) (all share.Holdings) {
	for body, count := range m.phones[phone] {
		if count == 0 {
			continue
		}
		i := slices.IndexFunc(all, func(h share.Holding) bool { return h.Count == count })
		if i < 0 {
			i, all = len(all), append(all, share.Holding{Layer: share.Large, Count: count})
		}
		all[i].Spans, all[i].Seals = all[i].Spans.Extend(m.bodies[body].Span), all[i].Seals+m.bodies[body].Seal
	}
	return all
}

func (m *albumMission) album() *Album {
	album := NewAlbum(m.bodies)
	for phone := range m.phones {
		album.Add(m.holdings(phone))
	}
	return album
}

// sync carries out one phone's plans until it is told of no more, and keeps the album's counts up to date.
func (m *albumMission) sync(album *Album, phone int) {
	site := Site{Phones: len(m.phones)}
	part := LargeRoom(m.room, m.pages, site)
	wish := AlbumWish{
		Room: m.room, Part: part, Loan: LargeLoan(m.room, m.pages, site), Free: m.room, Ration: m.room, Site: site,
		Parts: slices.Repeat([]int64{part}, site.Phones), Given: event.Spans{{Term: m.bodies[0].Span.Term, From: 1, To: event.MaxSeq}}, InCare: m.inCare,
	}
	set := func(spans event.Spans, count int) {
		for body := range album.Within(spans) {
			album.proved[body] += count - m.phones[phone][body]
			album.claimed[body], album.largest[body] = album.proved[body], max(album.largest[body], count)
			m.phones[phone][body] = count
		}
	}
	for more := true; more; {
		wish.Shares = m.holdings(phone)
		plan := album.Plan(wish)
		for _, trim := range plan.Trims {
			set(trim.Spans, trim.Count)
		}
		for _, gift := range plan.Gifts {
			set(event.Spans{gift.Page.Span}, gift.Large)
			m.sent += gift.Bytes
		}
		more = plan.More
	}
}

// overfilled is by how much a phone's shares of pictures, and those that it would be given of the pages, pass its room.
func (m *albumMission) overfilled(album *Album, phone int) (bytes int64) {
	site := Site{Phones: len(m.phones)}
	left := m.room - max(album.FirmBytes(m.holdings(phone), site, site.Phones), album.Claim(m.room, m.pages, site))
	var pages load
	pages.perSymbol[share.Essentials], pages.perSymbol[share.Rest] = m.pages.Bytes/5/share.K, m.pages.Bytes*4/5/share.K
	level, _ := scaleOf(site, site.Phones).target(pages, left, 0)
	for body, count := range m.phones[phone] {
		bytes += album.ShareBytes(body, count)
	}
	return bytes + pages.bytes(level) - usable(m.room)
}

// lostInRaid counts those of some bodies that a random third of the phones cannot decode.
func (m *albumMission) lostInRaid(random *rand.Rand, of event.Spans) (lost int) {
	left := random.Perm(len(m.phones))[:len(m.phones)/3]
	for body := range NewAlbum(m.bodies).Within(of) {
		symbols := 0
		for _, phone := range left {
			symbols += m.phones[phone][body]
		}
		if symbols < share.Enough {
			lost++
		}
	}
	return lost
}

// Staff stay five weeks, and leave with no word. Each week a raid comes, before the successors of that day's leavers have synced.
func TestAMissionsPicturesOutliveARaid(t *testing.T) {
	const phones, weeks, stay, week = 250, 65, 5, 7 * 24 * time.Hour
	weekly, size := 2, 400_000
	if *wholeMission {
		weekly, size = 462, size/8
	}
	// The site's 250 phones of 750 MB take 462 pictures of 400 kB and 56 MB of pages in a week. Other sizes are in proportion.
	scale := float64(weekly*size) / (462 * 400_000)
	for name, c := range map[string]struct {
		budget  float64
		allSafe bool // or only the pictures of patients in care
	}{"with room": {750e6, true}, "with too little": {600e6, false}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(1, 0))
			m := &albumMission{phones: make([][]int, phones), room: int64(c.budget * 0.85 * scale)}
			var all event.Spans
			for w := range weeks {
				for range weekly {
					at := uint32(2*len(m.bodies) + 1)
					span := event.Span{Term: event.NewTerm(1, 0), From: at, To: at}
					m.bodies, all = append(m.bodies, runstore.Item{Span: span, Size: size, Seal: random.Uint64()}), all.Extend(span)
				}
				m.pages = Growth{Bytes: int64(56e6 * scale * float64(w+1)), Elapsed: time.Duration(w+1) * week}
				m.inCare = slices.Clone(all[max(0, len(all)-2*weekly):])
				for phone := range m.phones {
					m.phones[phone] = append(m.phones[phone], make([]int, weekly)...)
				}
				album := m.album()
				for phone := range m.phones {
					m.sync(album, phone)
				}
				if thick := m.album().Thick().Len(); thick < len(m.bodies) {
					t.Fatalf("in week %d, %d of %d pictures are thick", w, thick, len(m.bodies))
				}
				if over := m.overfilled(album, phones-1); over > 0 {
					t.Fatalf("in week %d a phone is to keep %d bytes more than it can", w, over)
				}
				leave := func(every int) {
					for phone := w % stay; phone < phones; phone += every {
						clear(m.phones[phone])
					}
				}
				leave(7 * stay)
				if lost := m.lostInRaid(random, m.inCare); lost > 0 {
					t.Fatalf("in week %d a raid takes %d pictures of patients in care", w, lost)
				}
				if lost := m.lostInRaid(random, all); lost > 0 && c.allSafe {
					t.Fatalf("in week %d a raid takes %d of %d pictures", w, lost, len(m.bodies))
				}
				leave(stay)
			}
			if shares := m.phones[0]; shares[0] >= shares[len(shares)-1] && !c.allSafe {
				t.Errorf("the oldest picture has a share of %d symbols, and the newest %d", shares[0], shares[len(shares)-1])
			}
			t.Logf("%d pictures; shares of %d MB were sent, to phones with %d MB of room", len(m.bodies), m.sent/1e6, m.room/1e6)
		})
	}
}
