package workload

import (
	"encoding/base64"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"

	"lifeboat/internal/model/event"
)

const (
	// KindPhoto is the kind of a generated photo.
	KindPhoto = "photo"
	// LargestPhotoKB is the most that fits in a body, in base 64.
	LargestPhotoKB = (event.MaxPicture - 100) * 3 / 4 / 1000
)

// Photos are writes with bodies that no coder can shrink below their size.
type Photos struct {
	PerDay float64 `json:"per_day"`
	KB     float64 `json:"kb"` // of random bytes, in thousands; the body has them in base 64
}

// A camera takes a workload's photos. It draws from its own source, so the other writes are the same without it.
type camera struct {
	Photos
	bytes  *rand.ChaCha8
	random *rand.Rand
	next   float64 // when the next is due
}

func newCamera(p Params) *camera {
	var seed [32]byte
	binary.BigEndian.PutUint64(seed[:], p.Seed)
	c := &camera{Photos: p.Photos, bytes: rand.NewChaCha8(seed), next: math.Inf(1)}
	c.random = rand.New(c.bytes)
	if c.PerDay > 0 {
		c.next = -p.HistoryHours*3600 + c.pause()
	}
	return c
}

func (c *camera) pause() float64 { return c.random.ExpFloat64() * 86400 / c.PerDay }

// shootUntil yields the photos that are due before t. It is false once yield has been.
func (c *camera) shootUntil(t float64, g *generator, yield func(Event, error) bool) bool {
	for ; c.next < t; c.next += c.pause() {
		due := toMillisecond(c.next)
		phone, ok := g.author(c.random, due)
		if !ok {
			continue
		}
		if w, ok := c.shoot(g.site.beds[phone%g.Wards]); ok && !yield(g.event(phone, due, w), nil) {
			return false
		}
	}
	return true
}

// shoot photographs a patient in one of some beds, unless all are empty.
func (c *camera) shoot(beds []*patient) (event.Write, bool) {
	patients := slices.DeleteFunc(slices.Clone(beds), func(p *patient) bool { return p == nil })
	if len(patients) == 0 {
		return event.Write{}, false
	}
	image := make([]byte, int(c.KB*1000))
	_, _ = c.bytes.Read(image) // it cannot fail
	body := base64.StdEncoding.AppendEncode([]byte(`{"image":"`), image)
	return event.Write{Entities: []event.Entity{pick(c.random, patients).Entity}, Kind: KindPhoto, Body: append(body, `"}`...)}, true
}
