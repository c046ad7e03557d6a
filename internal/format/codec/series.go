package codec

import "slices"

// A basis is what a series measures its numbers from.
type basis uint8

const (
	fromCentre basis = iota
	fromClock        // the entry's time
	fromBefore       // the number before it in this body
	fromLast         // the last number in this series
	fromEntity       // the entity's last number in this series
	fromUsual        // a running mean of the entity's numbers in this series
	bases
)

// A series is the numbers that appear in one place. An encoder gathers them and codes them last; a decoder takes
// them all when it needs the first.
type series struct {
	readings     []reading // when encoding
	errors       []int64   // each number less its guess; when decoding, those still to be used
	basis        basis
	centre, last int64
	trends       table[trend]
	ages         tree // of codes, if that is what the place has
}

// A reading is a number, and what was known when it was written.
type reading struct {
	value, clock, before int64
	entity               context
}

// A trend is what an entity's numbers have been.
type trend struct {
	mean int64 // in sixteenths
	n    int64
}

const (
	trendMemory = 6
	shortSeries = 8 // shorter ones share a tree
)

func (w *writer) newSeries() *series {
	w.spend(24)
	return new(series)
}

// number codes the next of a series. Clock is the entry's time in the number's own unit.
func (w *writer) number(s *series, v, clock int64) int64 {
	r := reading{value: v, clock: clock, before: w.known.before, entity: w.known.entity}
	if w.decoding {
		if s.errors == nil {
			w.side.code(s)
		}
		if !w.require(len(s.errors) > 0 && !w.side.failed) {
			return 0
		}
		guess, t := s.guess(&r)
		v = guess + s.errors[0]
		s.errors = s.errors[1:]
		s.learn(v, t)
	} else {
		w.numbers = append(w.numbers, number{r, s, w.row})
		w.require(len(w.numbers) <= maxValues)
	}
	w.known.before = v
	return v
}

// A number is a reading that an encoder has gathered. One in a text has no series until the families are found,
// since that depends on the head of the word before it.
type number struct {
	reading
	series *series
	row    rowPlace
}

// A rowPlace is an index into a draft's rows, or into the phrases' rows.
type rowPlace struct {
	index    int32
	inPhrase bool
}

// sortNumbers gives each number to its series, and lists those in order of first use.
func (w *writer) sortNumbers(heads []int32, phrasesAt int) (all []*series) {
	for i := range w.numbers {
		n := &w.numbers[i]
		s := n.series
		if s == nil {
			at := int(n.row.index) + phrasesAt*int(one(n.row.inPhrase))
			s = w.seriesAt(symbol(heads[at-1]), symbol(heads[at]))
		}
		if len(s.readings) == 0 {
			all = append(all, s)
		}
		s.readings = append(s.readings, n.reading)
	}
	return all
}

// start readies the series to guess on a basis.
func (s *series) start(b basis, centre int64) {
	s.basis = b
	s.centre = centre
	s.last = centre
	if b >= fromEntity {
		s.trends.reset(0)
	}
}

// guess is what the basis expects of a number. Learn must be called next, with the trend.
func (s *series) guess(r *reading) (int64, *trend) {
	if s.basis == fromLast {
		return s.last, nil
	}
	if s.basis < fromEntity {
		return s.centre + r.origin(s.basis), nil
	}
	s.trends.reserve()
	t := s.trends.at(r.entity | 1)
	if t.n == 0 {
		return s.centre, t
	}
	return (t.mean + 8) >> 4, t
}

func (r *reading) origin(b basis) int64 {
	return r.clock*int64(one(b == fromClock)) + r.before*int64(one(b == fromBefore))
}

func (s *series) learn(v int64, t *trend) {
	s.last = v
	if t != nil {
		t.n = min(t.n+1, 1+(trendMemory-1)*int64(one(s.basis == fromUsual)))
		t.mean += (v<<4 - t.mean) / t.n
	}
}

// choose finds the best basis for a sample of the readings, and measures them all on it.
func (s *series) choose() {
	sample := s.readings[:min(len(s.readings), maxSample)]
	best := fromCentre
	least := s.measure(fromCentre, sample) - 4 - len(sample)/16
	for b := fromClock; b < bases && (b < fromEntity || len(sample) >= 32); b++ {
		if cost := s.measure(b, sample); cost < least {
			best = b
			least = cost
		}
	}
	s.measure(best, s.readings)
}

// measure sets the errors of the readings on a basis, about a median, and estimates their bits.
func (s *series) measure(b basis, readings []reading) (cost int) {
	s.errors = slices.Grow(s.errors[:0], len(readings))
	for i := 0; i < len(readings); i += 1 + len(readings)/32 {
		s.errors = append(s.errors, readings[i].value-readings[i].origin(b))
	}
	slices.Sort(s.errors)
	s.start(b, s.errors[len(s.errors)/2]*int64(one(len(readings) > 2 || b != fromCentre)))
	s.errors = s.errors[:len(readings)]
	for i := range readings {
		guess, t := s.guess(&readings[i])
		s.learn(readings[i].value, t)
		s.errors[i] = readings[i].value - guess
		cost += distanceBits(s.errors[i])
	}
	return cost + distanceBits(s.centre)
}

// A seriesCoder codes whole series, one after another.
type seriesCoder struct {
	*model
	lengths, bases, centres, short tree
	arena                          *[]int64 // a decoder's errors
}

func (c *seriesCoder) code(s *series) {
	n := 1 + c.count(&c.lengths, len(s.errors)-1, maxWork)
	s.start(basis(c.count(&c.bases, int(s.basis), int(bases-1))), c.integer(&c.centres, s.centre))
	if !c.spend(1 + n/4 + 4*n*int(one(s.basis >= fromEntity))) {
		return
	}
	if c.decoding {
		from := len(*c.arena)
		*c.arena = resize(*c.arena, from+n)
		s.errors = (*c.arena)[from:]
	}
	errors := new(tree)
	if n < shortSeries {
		errors = &c.short
	}
	for i := 0; i < n && !c.failed; i++ {
		s.errors[i] = c.integer(errors, s.errors[i])
	}
}
