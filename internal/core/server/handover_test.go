package server_test

import (
	"fmt"
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
)

// BenchmarkHandOver has one phone hand over a long outbox, until all of it is safe. An event should cost the same
// however many there are.
func BenchmarkHandOver(b *testing.B) {
	for _, writes := range []int{50_000, 500_000} {
		b.Run(fmt.Sprint(writes), func(b *testing.B) {
			for b.Loop() {
				b.StopTimer()
				roomy := phone.Config{Budget: 1 << 30}
				s := newSite(b, server.Config{}, roomy, roomy, roomy, roomy)
				all := s.phones
				s.phones = all[:1]
				s.write(writes)
				s.phones = all
				b.StartTimer()
				for deadline := s.now.Mono + time.Hour; len(all[0].Outbox()) > 0 && s.now.Mono < deadline; {
					s.run(time.Second)
				}
				s.expectAllSafe()
			}
			b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*writes), "µs/event")
		})
	}
}
