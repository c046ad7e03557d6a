package predict

// How many of the last bytes a model remembers. A place in them fits in 16 bits.
const (
	largeHistory = 1 << 16
	smallHistory = 1 << 13
)

const (
	// A guess is looked for where the last so many bytes last came together.
	longContext, shortContext = 6, 3
	// A place is left for a better one only while fewer bytes than this have agreed with it.
	trustedRun = 5
	// No more than so many are compared, and a place needs at least so many.
	longestRun, shortestRun = 16, 2
	// A counter that is this sure of a guess is not mixed with others, which saves much time and costs next to nothing.
	sure = certain * 95 / 100
)

// A model is what both ends have learnt. Its tables are indexed by hashes. A collision only makes a guess worse.
type model struct {
	history  []byte   // a ring
	places   []uint16 // where each context last ended
	counters []counter

	at      uint16 // where the next byte goes
	last    uint64 // the last eight bytes
	follows uint16 // where the first guess comes from
	run     int    // how many bytes before that agree with the last ones
	hits    uint64 // a bit for each byte, which says whether its first guess was right

	guesses [2][2]mixer // by which guess it is, and whether its run is long
	bits    [2][2]mixer // by which half of the byte it is, and whether the last byte was guessed
}

func newModel(size int) *model {
	return &model{history: make([]byte, size), places: make([]uint16, size/4), counters: make([]counter, size/2)}
}

// code codes one byte, and learns from it. Like coder.bit, it ignores b when decoding.
func (m *model) code(c *coder, b byte) byte {
	places := [...]uint16{m.visit(longContext), m.visit(shortContext)}
	if m.run < trustedRun {
		for _, place := range places {
			if run := m.runBefore(place); run > m.run && run >= shortestRun {
				m.follows, m.run = place, run
			}
		}
	}
	guess := m.past(m.follows)
	hit := m.try(c, 0, m.run, guess, b)
	if hit {
		b = guess
		m.run++
	} else {
		b = m.missed(c, places[:], guess, b)
	}
	m.history[int(m.at)&(len(m.history)-1)] = b
	m.at++
	m.follows++
	m.last = m.last<<8 | uint64(b)
	m.hits = m.hits<<1 | uint64(one(hit))
	return b
}

// missed codes a byte that the first guess got wrong. If it has to be spelt out, the model goes on following the same
// place, since records often differ only in a digit.
func (m *model) missed(c *coder, places []uint16, wrong, b byte) byte {
	m.run = 0
	for _, place := range places {
		guess := m.past(place)
		if guess == wrong {
			continue
		}
		run := m.runBefore(place)
		if run < shortestRun {
			continue
		}
		if !m.try(c, 1, run, guess, b) {
			break
		}
		m.follows, m.run = place, run+1
		return guess
	}
	return m.spell(c, wrong, b)
}

// try codes whether the first or the second guess is right.
func (m *model) try(c *coder, nth uint64, run int, guess, b byte) bool {
	what, right := uint64(guess)<<1|nth, one(b == guess)
	main := m.counter(hash(m.context(2)<<9|what, 0))
	if chance := main.chance(); chance > sure {
		right = c.bit(chance, right)
		main.learn(right)
		return right == 1
	}
	byByte := m.counter(hash(m.context(1)<<9|what, 1))
	byRun := m.counter(hash(uint64(min(run, longestRun))<<5|m.hits%16<<1|nth, 2))
	return m.guesses[nth][one(run >= trustedRun)].code(c, main, byByte, byRun, right) == 1
}

// spell codes a byte's bits, the highest first. The counters of half a byte lie together, which spares the processor's cache.
func (m *model) spell(c *coder, wrong, b byte) byte {
	shape := 256 | classOf(byte(m.last))<<9 | classOf(byte(m.last>>8))<<12 | classOf(byte(m.last>>16))<<15
	if m.hits%4 == 3 { // a byte that ends a run is often close to the one that was guessed
		shape = uint64(wrong)
	}
	got := uint64(1)
	for half := range 2 {
		byShape, byOne, byTwo := hash(shape<<8|got, 3), hash(m.context(1)<<8|got, 4), hash(m.context(2)<<8|got, 5)
		mix := &m.bits[half][m.hits%2]
		for node := 1; node < 16; b <<= 1 {
			bit := mix.code(c, m.counter(byShape^node), m.counter(byOne^node), m.counter(byTwo^node), int32(b>>7))
			node, got = node<<1|int(bit), got<<1|uint64(bit)
		}
	}
	return byte(got)
}

// visit gives the place where the last few bytes came before, and notes that they have come here.
func (m *model) visit(bytes int) (before uint16) {
	place := &m.places[hash(m.context(bytes), uint64(bytes))&(len(m.places)-1)]
	before, *place = *place, m.at
	return before
}

func (m *model) runBefore(place uint16) int {
	n := uint16(0)
	for n < longestRun && m.past(place-n-1) == m.past(m.at-n-1) {
		n++
	}
	return int(n)
}

func (m *model) past(place uint16) byte { return m.history[int(place)&(len(m.history)-1)] }

func (m *model) context(bytes int) uint64 { return m.last & (1<<(8*bytes) - 1) }

func (m *model) counter(hash int) *counter { return &m.counters[hash&(len(m.counters)-1)] }

// hash gives 16 bits. Each use has its own salt.
func hash(context, salt uint64) int { return int((context<<8 | salt) * 0x9e3779b97f4a7c15 >> 48) }

// classOf gives three bits that say what sort of character a byte is.
func classOf(b byte) uint64 {
	switch {
	case 'a' <= b && b <= 'z':
		return 1
	case 'A' <= b && b <= 'Z':
		return 2
	case '0' <= b && b <= '9':
		return 3
	case b == ' ':
		return 4
	case b == '"':
		return 5
	case ' ' < b && b <= '~':
		return 6
	}
	return 0
}
