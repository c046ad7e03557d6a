package server_test

import (
	"testing"
	"time"
)

func TestAsManyPhonesCanBeLostAsTheStatusSaysAndNoMore(t *testing.T) {
	s := sharingSite(t, 40, 0)
	s.writePages(4)
	s.pass(25 * time.Hour)
	want, x := s.server.Status(), s.server.Exposure()
	if x.Phones != 40 || x.CanLose == nil || x.NewestCanLose != nil {
		t.Fatalf("every record is in shares, and the status says %+v", x)
	}
	if got := s.rebuildFrom(s.phones[*x.CanLose+1:]...); got.Fingerprint == want.Fingerprint {
		t.Errorf("it could have lost more than %d phones", *x.CanLose)
	}
	if got := s.rebuildFrom(s.phones[*x.CanLose:]...); got.Fingerprint != want.Fingerprint {
		t.Errorf("without %d phones, %d of %d events came back", *x.CanLose, got.Events, want.Events)
	}
}
