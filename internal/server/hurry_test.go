package server_test

import (
	"testing"
	"time"

	"lifeboat/internal/phone"
	"lifeboat/internal/server"
)

func TestAHurriedPhoneCutsItsPagesAtALaterSync(t *testing.T) {
	hurried := true
	s := newSite(t, server.Config{PageSize: 64, NoCustody: true}, phone.Config{Scope: phone.Touched, Hurried: func() bool { return hurried }})
	s.write(200)
	s.run(time.Second)
	for _, hurried = range []bool{true, false} {
		s.phones[0].Sync(s.now)
		s.run(time.Second)
		if held := s.phones[0].Stock().Holdings(); len(held.Paged) == 0 || hurried != (len(held.Sliced) == 0) {
			t.Errorf("hurried is %v, and the phone holds %+v", hurried, held)
		}
	}
}
