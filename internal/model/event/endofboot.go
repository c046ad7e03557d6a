package event

import "math"

// EndOfBoot is the counter in a link to all of a boot's writes, from a phone that could not read which was the last.
const EndOfBoot = math.MaxUint32
