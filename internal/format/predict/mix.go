package predict

// A counter is a learnt chance that a bit is 1. Its high 13 bits are how far that is from a half, and the low 3 count the
// bits that it has seen. The zero value is even.
type counter int16

const mostSeen = 7

// paces is how far a counter moves towards a bit, in 256ths, by how many it has seen.
var paces = [mostSeen + 1]int32{150, 96, 68, 52, 42, 34, 26, 14}

func (c counter) seen() int32 { return int32(c) & mostSeen }

func (c counter) chance() int32 { return int32(c)>>4 + certain/2 }

func (c counter) logOdds() int64 { return int64(logOddsOf[c.chance()]) }

func (c *counter) learn(bit int32) {
	lean, seen := int32(*c)>>3, c.seen()
	lean += (bit*(2*certain-1) - certain - lean) * paces[seen] >> 8
	*c = counter(lean<<3 | min(seen+1, mostSeen))
}

// Log odds are in 256ths, and within maxLogOdds either way. The tables are made with integers, so that every device has the same.
const maxLogOdds = 2047

var chanceOf, logOddsOf = func() (chances [2*maxLogOdds + 1]int16, logOdds [certain]int16) {
	const unit, step = 1 << 32, 4278222805 // 1, and e to the power of -1/256
	against := uint64(unit)
	for x := range maxLogOdds + 1 {
		chance := int16(min(certain*unit/(unit+against), certain-1))
		chances[maxLogOdds+x], chances[maxLogOdds-x] = chance, certain-chance
		against = against * step / unit
	}
	x := 0
	for chance := range logOdds {
		for x < 2*maxLogOdds && int(chances[x]) < chance {
			x++
		}
		logOdds[chance] = int16(x - maxLogOdds)
	}
	return chances, logOdds
}()

// A mixer learns how far to trust each of three counters, by how much that has seen. Its weights are in 65536ths, less firstWeight.
type mixer [3][mostSeen + 1]int64

const (
	firstWeight = 1 << 16 * 4 / 10
	// A weight moves by its counter's log odds times the error of the mixed chance, over 2 to this power.
	learningShift = 11
)

// code codes a bit by what three counters say of it, and then teaches them all.
func (m *mixer) code(c *coder, x, y, z *counter, bit int32) int32 {
	saysX, saysY, saysZ := x.logOdds(), y.logOdds(), z.logOdds()
	trustX, trustY, trustZ := &m[0][x.seen()], &m[1][y.seen()], &m[2][z.seen()]
	sum := saysX*(firstWeight+*trustX) + saysY*(firstWeight+*trustY) + saysZ*(firstWeight+*trustZ)
	chance := int32(chanceOf[maxLogOdds+max(-maxLogOdds, min(sum>>16, maxLogOdds))])
	bit = c.bit(chance, bit)
	const rounding = 1 << (learningShift - 1)
	miss := int64(bit*certain - chance)
	*trustX += (saysX*miss + rounding) >> learningShift
	*trustY += (saysY*miss + rounding) >> learningShift
	*trustZ += (saysZ*miss + rounding) >> learningShift
	x.learn(bit)
	y.learn(bit)
	z.learn(bit)
	return bit
}
