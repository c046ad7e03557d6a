package rig

import (
	"context"

	"golang.org/x/time/rate"
)

// cardBlock is how much a card writes for one caller before it serves another.
const cardBlock = 64 << 10

// card gives the throttle of a disk that writes so many MB a second, for all its writers together.
func card(mbS float64) func(bytes int) {
	limiter := rate.NewLimiter(rate.Limit(mbS*1e6), cardBlock)
	return func(bytes int) {
		for ; bytes > 0; bytes -= cardBlock {
			_ = limiter.WaitN(context.Background(), min(bytes, cardBlock)) // it fails only for more than a block
		}
	}
}
