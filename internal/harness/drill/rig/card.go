package rig

import (
	"context"
	"fmt"
	"io"

	"golang.org/x/time/rate"
)

// CardReport is the line that a slow card prints after each block that a writer had to wait for.
const CardReport = "rig-card:"

// cardBlock is how much a card writes for one caller before it serves another.
const cardBlock = 64 << 10

// card gives the throttle of a disk that writes so many MB a second, for all its writers together.
func card(mbS float64, out io.Writer) func(bytes int) {
	limiter := rate.NewLimiter(rate.Limit(mbS*1e6), cardBlock)
	return func(bytes int) {
		for ; bytes > 0; bytes -= cardBlock {
			block := min(bytes, cardBlock)
			behind := limiter.Tokens() < float64(block)
			_ = limiter.WaitN(context.Background(), block) // it fails only for more than a block
			if behind {
				fmt.Fprintln(out, CardReport)
			}
		}
	}
}
