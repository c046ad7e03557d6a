package server_test

import (
	"testing"
	"time"

	"lifeboat/internal/core/server"
)

// codedBehindARevocation leaves six phones with pages that are only in shares. The seven others, whose server has
// revoked the one that stamped those pages, know of just so many of their entries.
func codedBehindARevocation(t *testing.T, known int) *site {
	s := sharingSite(t, 13, 0)
	away, present := s.phones[:6], s.phones[6:]
	s.writeLarge(present[0], 5000)
	s.run(2 * time.Second)
	s.syncAll()
	s.restart()
	if known > 0 {
		s.connect(s.phones[:7]...)
		s.run(2 * time.Second)
		for range known {
			s.writeLarge(away[0], sharesBody)
		}
		s.run(2 * time.Second)
		s.syncAll()
		s.unplug(present[0])
	} else {
		s.connect(away...)
		s.run(2 * time.Second)
	}
	s.writeOn(away, (sharesPage-known)%sharesPage)
	s.writePages(3)
	s.pass(25 * time.Hour)
	s.pass(time.Hour)
	s.expectAllSafe()
	s.expectNothingReadable()
	s.replaceAndRevoke(present)
	return s
}

func TestExcludedPagesThatAreOnlyInSharesReachReview(t *testing.T) {
	const written = 3 * sharesPage
	s := codedBehindARevocation(t, 0)
	s.connect(s.phones[:6]...)
	s.run(5 * time.Second)
	if st := s.expect(server.Whole, 1); len(st.Except) == 0 {
		t.Errorf("a bare whole, without %d safe writes", written)
	}
	s.expectReview(written)

	s.replaceFor(s.phones[2:]...) // two of the holders are lost with this server
	s.run(5 * time.Second)
	check(t, s.server.AcceptReviewed(s.expectReview(written)))
	s.connect(s.phones[:2]...)
	s.run(5 * time.Second)
	s.expect(server.Whole, 1+written)
}

func TestAPageThatStraddlesARevocationIsReviewedFromItsShares(t *testing.T) {
	const known = 20
	s := codedBehindARevocation(t, known)
	s.replaceFor(s.phones...)
	s.run(5 * time.Second)
	s.expect(server.Whole, 1+known)
	s.expectReview(4*sharesPage - known)
}
