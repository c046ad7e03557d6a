package server_test

import (
	"slices"
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
)

func TestASlowPhoneIsSentOnlySharesInABusyHour(t *testing.T) {
	s := newSite(t, server.Config{PageSize: sharesPage}, slices.Repeat([]phone.Config{{SyncPeriod: 1000 * time.Hour}}, 8)...)
	fast, slow := s.phones[6], s.phones[7]
	s.slow = slow
	s.writePages(2)
	s.pass(2 * time.Minute)
	asOf, had := slow.Status().AsOf, slow.RunStore().Holdings().Paged
	s.run(15 * time.Second)
	s.writePhotos(2*sharesPage, 2*sharesBody)
	s.syncAll()
	if got := slow.RunStore().Holdings().Paged; got.Len() != had.Len() || slow.Status().AsOf != asOf || fast.RunStore().Holdings().Paged.Len() != 4*sharesPage {
		t.Fatalf("the slow phone has pages %v, and a fast one %v", got, fast.RunStore().Holdings().Paged)
	}
	if x := s.server.Exposure(); slow.Shares().Holdings().Spans().Len() != 4*sharesPage || !slices.Equal(x.NeverFreshest, []string{"phone-7"}) {
		t.Fatalf("it has shares of %v, and the promise is %+v", slow.Shares().Holdings().Spans(), x.Promise)
	}
	s.pass(time.Hour)
	if got := slow.RunStore().Holdings().Paged; got.Len() != 4*sharesPage {
		t.Fatalf("once it is quiet, the slow phone has pages %v", got)
	}
}
