package wire

import "time"

// LongestStagger is the longest that an idle phone of a site puts off its handshake with a server that has just appeared.
// The handshakes of a small site are soon over even if they all come together, so its phones do not wait.
func LongestStagger(phones int) time.Duration {
	const smallSite, perPhone, longest = 64, 21 * time.Millisecond, 2400 * time.Millisecond
	return min(time.Duration(max(phones-smallSite, 0))*perPhone, longest)
}
